package org.offpay.node.warmup;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.offpay.cluster.config.Address;
import org.offpay.cluster.tls.Identity;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadPendingCredits;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.protocol.WalletId;
import org.offpay.transport.Futures;
import org.offpay.transport.NodeLink;
import org.offpay.transport.RpcServer;
import org.offpay.transport.Service;
import org.offpay.transport.Transport;

/**
 * Sends queries to a throwaway ledger over a private TLS connection. A node gets few, large frames,
 * so real traffic would take a minute to have that code compiled.
 */
public record LoopbackQueries(Path credentialsDirectory, int nodeId, Duration maxDuration) {
  /** Takes each frame's methods past the optimizing compiler's threshold of 5,000 calls. */
  private static final int ROUND_COUNT = 6_000;

  /** Stops early after {@code maxDuration}, and throws unless every query is answered. */
  void sendQueries(Ledger ledger, List<WalletId> wallets) throws IOException {
    if (maxDuration.isZero()) {
      return;
    }
    long deadlineNanos = System.nanoTime() + maxDuration.toNanos();
    try (Transport transport =
            Transport.createLoopback(
                TlsCredentials.load(credentialsDirectory), Identity.ofNode(nodeId));
        RpcServer server =
            transport.listen(new Address(InetAddress.getLoopbackAddress().getHostAddress(), 0))) {
      server.register(Service.SHARD, (caller, payload) -> answerQuery(ledger, payload));
      NodeLink link = transport.createLink(nodeId, server.getAddress());

      for (int round = 0; round < ROUND_COUNT && System.nanoTime() - deadlineNanos < 0; round++) {
        WalletId wallet = wallets.get(round % wallets.size());
        List<CompletableFuture<byte[]>> answers =
            Stream.<Query<?>>of(new ReadWallet(wallet), new ReadPendingCredits(wallet))
                .map(
                    query ->
                        link.call(
                            Service.SHARD, ShardCodec.encodeRequest(query), maxDuration.toMillis()))
                .toList();
        Futures.collectResults(answers).join();
      }
    }
  }

  private static CompletableFuture<byte[]> answerQuery(Ledger ledger, ByteBuf payload) {
    Query<?> query = (Query<?>) ShardCodec.decodeRequest(ByteBufUtil.getBytes(payload));
    return CompletableFuture.completedFuture(ShardCodec.encodeReply(ledger.query(query)));
  }
}
