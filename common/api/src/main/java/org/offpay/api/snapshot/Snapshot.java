package org.offpay.api.snapshot;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.List;
import org.offpay.api.history.Cursor;

/** The totals of a consistent snapshot, summed from its rows. */
public record Snapshot(
    long epoch,
    @JsonPropertyDescription("Whether balances plus escrow equal deposits minus withdrawals.")
        boolean balanced,
    long walletCount,
    @JsonPropertyDescription("Includes in_transit_total.") long balanceTotal,
    long escrowTotal,
    @JsonPropertyDescription("Settled credits on their way between shards.") long inTransitTotal,
    long depositTotal,
    long withdrawalTotal,
    @JsonPropertyDescription("The snapshot reflects exactly the events before this cursor.")
        Cursor feedCursor,
    List<ShardCut> shards) {
  /** One shard's rows, without credits in transit. */
  public record ShardCut(
      int shard, long timeMillis, long walletCount, long balanceTotal, long escrowTotal) {}
}
