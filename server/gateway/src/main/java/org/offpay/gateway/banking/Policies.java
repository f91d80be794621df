package org.offpay.gateway.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.Currency;
import org.offpay.api.ErrorCode;
import org.offpay.api.policy.Guarantee;
import org.offpay.api.policy.Policy;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.api.wallet.BankInfo;
import org.offpay.cluster.config.DocumentType;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.query.ReadShard;
import org.offpay.ledgerclient.document.DocumentWatcher;
import org.offpay.transport.Futures;

/**
 * The policy, kept as a cluster document whose version 0 is the default of the release that created
 * the bank.
 */
public final class Policies {
  public static final DocumentType<Policy> DOCUMENT_TYPE =
      DocumentType.ofJson("policy", Policy.class);

  private final BankContext bank;
  private final DocumentWatcher<Policy> document;

  Policies(BankContext bank) {
    this.bank = bank;
    Policy initial =
        bank.getKeys().getRing().requiresTicketSupport()
            ? Policy.DEFAULT
            : Policy.DEFAULT_WITHOUT_TICKETS;
    document = bank.ledger().getDocuments().watchDocument(DOCUMENT_TYPE, initial);
  }

  /** Returns the last version that this gateway has seen. It needs no shard. */
  public Policy getCachedPolicy() {
    return document.getValue();
  }

  public BankInfo getBankInfo() {
    OnlineKeys keys = bank.getKeys();
    Policy policy = getCachedPolicy();
    return new BankInfo(
            keys.getBankId(),
            keys.getPublicKeys().encode(),
            policy.currency(),
            policy.allowanceLimits())
        .withSealingTickets(policy.sealingTickets());
  }

  /** Reads the latest committed version. */
  public CompletableFuture<VersionedPolicy> readPolicy() {
    return document
        .refresh()
        .thenApply(latest -> new VersionedPolicy(latest.version(), latest.value()));
  }

  public CompletableFuture<VersionedPolicy> updatePolicy(VersionedPolicy update) {
    VersionedPolicy updated = new VersionedPolicy(update.version() + 1, update.policy());
    // After a lost race, the second attempt tells a retry of this update from another update.
    return Futures.recoverRefusal(
        storePolicy(updated), RefusalCode.VERSION_CONFLICT, () -> storePolicy(updated));
  }

  private CompletableFuture<VersionedPolicy> storePolicy(VersionedPolicy requested) {
    return readPolicy()
        .thenCompose(
            current -> {
              VersionedPolicy updated = resolveTicketSetting(current.policy(), requested);
              if (current.equals(updated)) {
                return completedFuture(updated);
              }
              if (current.version() != updated.version() - 1) {
                throw new ApiException(
                    ErrorCode.VERSION_CONFLICT,
                    "the policy is at version "
                        + current.version()
                        + ", not "
                        + (updated.version() - 1));
              }
              checkGuaranteeChange(current.policy().guarantee(), updated.policy().guarantee());
              return checkCurrencyChange(current.policy().currency(), updated.policy().currency())
                  .thenCompose(unused -> checkTicketChange(current.policy(), updated.policy()))
                  .thenCompose(
                      unused -> document.compareAndSet(current.version(), updated.policy()))
                  .thenApply(latest -> updated);
            });
  }

  /**
   * The guarantee wallet's shard remembers what was compensated; another wallet would pay again.
   */
  private static void checkGuaranteeChange(@Nullable Guarantee current, @Nullable Guarantee next) {
    if (current != null && (next == null || !next.wallet().equals(current.wallet()))) {
      throw new ApiException(
          ErrorCode.POLICY_VIOLATION,
          "guarantee.wallet must remain "
              + current.wallet()
              + "; set its caps to 0 to stop compensation");
    }
  }

  /**
   * The stored field changes only with its meaning, so it stays absent while gateways are upgraded.
   */
  private static VersionedPolicy resolveTicketSetting(Policy current, VersionedPolicy requested) {
    Policy next = requested.policy();
    boolean isChanged =
        next.sealingTickets() != null && next.hasSealingTickets() != current.hasSealingTickets();
    return isChanged
        ? requested
        : new VersionedPolicy(
            requested.version(), next.withSealingTickets(current.sealingTickets()));
  }

  private CompletableFuture<?> checkTicketChange(Policy current, Policy next) {
    return next.hasSealingTickets() && !current.hasSealingTickets()
        ? TicketSupport.requireSupport(bank.ledger(), bank.getKeys().getRing())
        : completedFuture(current);
  }

  private CompletableFuture<?> checkCurrencyChange(Currency current, Currency next) {
    if (current.equals(next)) {
      return completedFuture(current);
    }
    return bank.callAllShards(new ReadShard())
        .thenAccept(
            shards -> {
              if (shards.stream().anyMatch(shard -> shard.feedEndPosition() > 0)) {
                throw new ApiException(
                    ErrorCode.POLICY_VIOLATION,
                    "the currency cannot change: the ledger has held " + current.code());
              }
            });
  }
}
