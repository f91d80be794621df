package org.offpay.ledgerclient.placement;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.offpay.cluster.config.DocumentType;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledgerclient.document.DocumentWatcher.Versioned;
import org.offpay.ledgerclient.shard.ShardClient;

/**
 * The cluster document that controls healing. Nothing can move without shard 0, so no process
 * caches it.
 *
 * @param delaySeconds how long a replica must be down before it is replaced, and a node up before
 *     it gets replicas back
 * @param commandHeartbeat changes every few seconds while an operator's command moves replicas; 0
 *     once it has ended
 * @param vacatedNodeIds the nodes from which healing has taken replicas, until they have their
 *     share again
 */
public record HealingSettings(
    boolean paused, long delaySeconds, long commandHeartbeat, List<Integer> vacatedNodeIds) {
  public static final String DOCUMENT_NAME = "healing";
  public static final HealingSettings DEFAULT = new HealingSettings(false, 300, 0, List.of());
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(5);

  /** After this time without a heartbeat, the command counts as killed. */
  public static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(30);

  private static final long MIN_DELAY_SECONDS = 5;
  private static final long MAX_DELAY_SECONDS = 7 * 24 * 3_600;
  private static final DocumentType<HealingSettings> TYPE =
      DocumentType.ofJson(DOCUMENT_NAME, HealingSettings.class);

  public HealingSettings {
    Limits.requireRange("the delay in seconds", delaySeconds, MIN_DELAY_SECONDS, MAX_DELAY_SECONDS);
    vacatedNodeIds = List.copyOf(vacatedNodeIds);
  }

  public static CompletableFuture<Versioned<HealingSettings>> readSettings(ShardClient client) {
    return client
        .call(0, new GetDocument(DOCUMENT_NAME, 0))
        .thenApply(
            document ->
                new Versioned<>(
                    document.version(),
                    document.content() == null
                        ? DEFAULT
                        : TYPE.decoder().apply(document.content())));
  }

  public PutDocument createUpdate(long expectedVersion) {
    return new PutDocument(DOCUMENT_NAME, expectedVersion, TYPE.encoder().apply(this));
  }

  public Duration getDelay() {
    return Duration.ofSeconds(delaySeconds);
  }

  public HealingSettings withPaused(boolean isPaused) {
    return new HealingSettings(isPaused, delaySeconds, commandHeartbeat, vacatedNodeIds);
  }

  public HealingSettings withDelay(Duration delay) {
    return new HealingSettings(paused, delay.toSeconds(), commandHeartbeat, vacatedNodeIds);
  }

  public HealingSettings withCommandHeartbeat(long heartbeat) {
    return new HealingSettings(paused, delaySeconds, heartbeat, vacatedNodeIds);
  }

  public HealingSettings withVacatedNodes(List<Integer> nodeIds) {
    return new HealingSettings(paused, delaySeconds, commandHeartbeat, nodeIds);
  }
}
