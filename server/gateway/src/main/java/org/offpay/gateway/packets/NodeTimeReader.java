package org.offpay.gateway.packets;

import java.util.concurrent.TimeUnit;
import org.offpay.cluster.config.Topology;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledgerclient.PacketCopyCall;
import org.offpay.ledgerclient.shard.ShardClient;
import org.offpay.transport.Service;

/**
 * Asks every node for the time until each shard has answered, so that a gateway that starts during
 * an outage can date its packets. Runs on the client's scheduler.
 */
public final class NodeTimeReader {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TIMEOUT_MILLIS = 3_000;

  private NodeTimeReader() {}

  public static void startPolling(ShardClient client, PacketPipeline pipeline) {
    client.getScheduler().execute(() -> pollNodes(client, pipeline.shardTimes));
  }

  static void pollNodes(ShardClient client, ShardTimes shardTimes) {
    Topology topology = client.getTopology();
    if (topology.shards().stream()
        .allMatch(shard -> shardTimes.getConverter(shard.id()).hasResponse())) {
      return;
    }
    byte[] request = Cbor.encode(new PacketCopyCall(null, null, null));
    for (Topology.Node node : topology.nodes()) {
      client
          .callNode(node.id(), Service.PACKET_COPIES, request, TIMEOUT_MILLIS)
          .thenAccept(
              response ->
                  shardTimes.recordNodeTime(
                      Cbor.decode(response, PacketCopyCall.Result.class).minTimeMillis(),
                      client.getScheduler().getNowMillis()));
    }
    client.getScheduler().scheduleTask(() -> pollNodes(client, shardTimes), INTERVAL_NANOS);
  }
}
