package org.offpay.gateway.sync;

import org.jspecify.annotations.Nullable;
import org.offpay.api.ErrorCode;
import org.offpay.api.Problem;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.AllowancePage;
import org.offpay.api.wallet.IssuedAllowance;
import org.offpay.api.wallet.PayeeIdentity;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.sync.SyncBalance;
import org.offpay.protocol.sync.SyncRefusal;
import org.offpay.protocol.sync.SyncStatus;

/**
 * What was read for a section. A {@code problem} beside a {@code status} means that only a later
 * read has failed.
 */
record SectionAnswer(
    @Nullable SyncStatus status,
    @Nullable SyncBalance balance,
    @Nullable DenyList denyList,
    @Nullable Long denyListIssuedAtMillis,
    @Nullable PayeeIdentity identity,
    @Nullable AllowancePage allowances,
    @Nullable StatementPage statement,
    @Nullable IssuedAllowance load,
    @Nullable Problem problem) {
  static final SectionAnswer NONE =
      new SectionAnswer(null, null, null, null, null, null, null, null, null);

  static final SectionAnswer TIMEOUT =
      refuse(Problem.of(ErrorCode.UNAVAILABLE, "a shard did not answer the section in time"));

  static SectionAnswer refuse(Problem problem) {
    return new SectionAnswer(null, null, null, null, null, null, null, null, problem);
  }

  @Nullable SyncRefusal createRefusal() {
    if (problem == null) {
      return null;
    }
    long bankTimeMillis = problem.bankTimeMillis() == null ? 0 : problem.bankTimeMillis();
    for (SyncRefusal.Reason reason : SyncRefusal.Reason.values()) {
      if (problem.hasCode(ErrorCode.valueOf(reason.name()))) {
        return new SyncRefusal(reason, bankTimeMillis);
      }
    }
    return new SyncRefusal(SyncRefusal.Reason.UNAVAILABLE, 0);
  }
}
