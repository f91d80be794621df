package org.offpay.consensus.jraft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;
import org.offpay.consensus.format.Members;

/** Replaces the library's Bolt transport with the {@link MessageSender} of each node. */
@SPI(priority = 1)
public final class JraftRpcFactory implements RaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RaftHost receives the requests");
  }

  @Override
  public void registerProtobufSerializer(String className, Object... arguments) {}

  /** Always reports a connection, because the library connects while it holds its lock. */
  private static final class Client implements RpcClient {
    private @Nullable MessageSender sender;

    @Override
    public boolean init(RpcOptions options) {
      sender = ((JraftOptions) options).getSender();
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint endpoint,
        Object request,
        InvokeContext context,
        InvokeCallback callback,
        long timeoutMillis) {
      int peerId = Members.toNodeId(new PeerId(endpoint, 0));
      requireNonNull(sender).sendMessage(peerId, (Message) request, callback, timeoutMillis);
    }

    @Override
    public Object invokeSync(
        Endpoint endpoint, Object request, InvokeContext context, long timeoutMillis) {
      throw new UnsupportedOperationException("only a client without a connection sends a ping");
    }

    @Override
    public boolean checkConnection(Endpoint endpoint) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint endpoint, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint endpoint) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicatorGroup) {}

    @Override
    public void shutdown() {}
  }
}
