package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.cluster.config.Topology;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.transport.Futures;

/**
 * Which gateways can open ticket packets. In a bank created before tickets, each gateway that can
 * says so in a cluster document of its own; a gateway of an earlier release writes none.
 */
public final class TicketSupport {
  private static final int DOCUMENT_SHARD = 0;
  private static final long RETRY_INTERVAL_SECONDS = 1;

  record Announcement(int protocolVersion) {}

  private TicketSupport() {}

  /** Writes the document of this gateway in the background, retrying until shard 0 has it. */
  public static void announceSupport(LedgerClient ledger, KeyRing ring, int gatewayId) {
    if (ring.requiresTicketSupport()) {
      return;
    }
    PutDocument write =
        new PutDocument(
            getDocumentName(gatewayId),
            0,
            ConfigCodec.encode(new Announcement(KeyRing.TICKET_PROTOCOL_VERSION)));
    hasAnnounced(ledger, gatewayId)
        .thenCompose(
            exists ->
                exists
                    ? completedFuture(true)
                    : ledger.callShard(DOCUMENT_SHARD, write).thenApply(done -> true))
        .exceptionallyAsync(
            error -> {
              announceSupport(ledger, ring, gatewayId);
              return false;
            },
            CompletableFuture.delayedExecutor(RETRY_INTERVAL_SECONDS, TimeUnit.SECONDS));
  }

  /**
   * Fails with {@code unavailable} unless every gateway in the topology supports tickets. A refusal
   * would be final, and so bar the same update after the upgrade.
   */
  static CompletableFuture<?> requireSupport(LedgerClient ledger, KeyRing ring) {
    if (ring.requiresTicketSupport()) {
      return completedFuture(ring);
    }
    return ledger
        .getTopologyWatcher()
        .refresh()
        .thenCompose(latest -> requireAnnouncements(ledger, latest.value()));
  }

  private static CompletableFuture<Void> requireAnnouncements(
      LedgerClient ledger, Topology topology) {
    List<Integer> ids = topology.gateways().stream().map(Topology.Gateway::id).toList();
    return Futures.collectResults(ids.stream().map(id -> hasAnnounced(ledger, id)).toList())
        .thenAccept(
            results -> {
              List<Integer> missingIds =
                  IntStream.range(0, ids.size())
                      .filter(index -> !results.get(index))
                      .mapToObj(ids::get)
                      .toList();
              if (!missingIds.isEmpty()) {
                throw new ApiException(
                    ErrorCode.UNAVAILABLE,
                    "sealing_tickets needs release 0.5.0 or later on every gateway; upgrade and start, or remove, gateways "
                        + missingIds);
              }
            });
  }

  private static CompletableFuture<Boolean> hasAnnounced(LedgerClient ledger, int gatewayId) {
    return ledger
        .callShard(DOCUMENT_SHARD, new GetDocument(getDocumentName(gatewayId), 0))
        .thenApply(document -> document.version() > 0);
  }

  /** The only document that nodes let a public gateway write. */
  private static String getDocumentName(int gatewayId) {
    return "gateway-" + gatewayId + "-protocol";
  }
}
