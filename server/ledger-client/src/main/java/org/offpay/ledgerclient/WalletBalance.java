package org.offpay.ledgerclient;

import java.util.List;
import org.offpay.ledger.api.query.WalletState;

/**
 * The result of a balance read.
 *
 * @param balance includes the credits in transit from every shard that answered
 * @param unavailableShards the shards that did not answer; always empty for a consistent read
 */
public record WalletBalance(WalletState state, long balance, List<Integer> unavailableShards) {
  public boolean isLowerBound() {
    return !unavailableShards.isEmpty();
  }
}
