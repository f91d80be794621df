package org.offpay.banking;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.api.policy.Policy;
import org.offpay.cluster.config.DocumentType;
import org.offpay.ledger.api.Done;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.command.PutDocument;
import org.offpay.ledger.api.query.GetDocument;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.transport.Futures;

/** Lets the approval threshold rise, or be removed, only once two people have requested that. */
record ThresholdApprovals(LedgerClient ledger) {
  private static final DocumentType<Proposal> DOCUMENT_TYPE =
      DocumentType.ofJson("threshold-proposal", Proposal.class);

  private static final long PROPOSAL_LIFETIME_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** The latest first request. Any update of the policy ends it. */
  record Proposal(long policyVersion, long threshold, String actor, long timeMillis) {
    boolean isApprovedBy(Proposal other) {
      return policyVersion == other.policyVersion
          && threshold == other.threshold
          && !actor.equals(other.actor)
          && other.timeMillis - timeMillis < PROPOSAL_LIFETIME_MILLIS;
    }
  }

  /**
   * Fails with {@code approval_required}, which is no final answer, unless {@code actor} may
   * replace {@code current}, which has {@code version}, by {@code next}.
   */
  CompletableFuture<Done> requireApproval(long version, Policy current, Policy next, String actor) {
    return getThreshold(next) <= getThreshold(current)
        ? completedFuture(new Done())
        : approveOrPropose(
            new Proposal(version, getThreshold(next), actor, System.currentTimeMillis()));
  }

  private CompletableFuture<Done> approveOrPropose(Proposal request) {
    return ledger
        .callShard(Policies.SHARD, new GetDocument(DOCUMENT_TYPE.name(), 0))
        .thenCompose(
            stored -> {
              byte[] content = stored.content();
              return content != null && DOCUMENT_TYPE.decoder().apply(content).isApprovedBy(request)
                  ? completedFuture(new Done())
                  : storeProposal(stored.version(), request);
            });
  }

  private CompletableFuture<Done> storeProposal(long documentVersion, Proposal request) {
    PutDocument put =
        new PutDocument(
            DOCUMENT_TYPE.name(), documentVersion, DOCUMENT_TYPE.encoder().apply(request));
    return Futures.recoverRefusal(
        ledger
            .callShard(Policies.SHARD, put)
            .<Done>thenApply(
                stored -> {
                  throw new ApiException(
                      ErrorCode.APPROVAL_REQUIRED,
                      "the policy is unchanged: to raise or remove approval_threshold, an operator other than "
                          + request.actor()
                          + " must request the same value within 24 hours");
                }),
        RefusalCode.VERSION_CONFLICT,
        () -> approveOrPropose(request));
  }

  private static long getThreshold(Policy policy) {
    return requireNonNullElse(policy.getEffectiveControls().approvalThreshold(), Long.MAX_VALUE);
  }
}
