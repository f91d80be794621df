package org.offpay.api.policy;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;
import org.offpay.api.Currency;

/**
 * The policy's cluster document: the fields of a {@link Policy}, and what a restore has left
 * undecided. Null fields are omitted if an earlier release would refuse them as unknown.
 */
public record StoredPolicy(
    Currency currency,
    AllowanceLimits allowanceLimits,
    long retentionMillis,
    @Nullable Guarantee guarantee,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean sealingTickets,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable LostVersions lostVersions,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean currencyConfirmed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long expiryMarginMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Controls controls) {
  /**
   * The versions that a repeated update may name, from {@code start} to before {@code end}. A
   * restore continues at version {@code end}, so no new update names one of them.
   */
  public record LostVersions(long start, long end) {}

  public static StoredPolicy of(
      Policy policy, @Nullable LostVersions lostVersions, boolean isCurrencyConfirmed) {
    return new StoredPolicy(
        policy.currency(),
        policy.allowanceLimits(),
        policy.retentionMillis(),
        policy.guarantee(),
        policy.sealingTickets(),
        lostVersions,
        isCurrencyConfirmed ? null : false,
        policy.expiryMarginMillis(),
        policy.controls());
  }

  /** Returns version 0, which depends on the release that created the bank. */
  public static StoredPolicy createInitial(boolean hasSealingTickets) {
    return of(hasSealingTickets ? Policy.DEFAULT : Policy.DEFAULT_WITHOUT_TICKETS, null, true);
  }

  public Policy toPolicy() {
    return new Policy(
        currency,
        allowanceLimits,
        retentionMillis,
        guarantee,
        sealingTickets,
        expiryMarginMillis,
        controls);
  }

  public boolean hasConfirmedCurrency() {
    return currencyConfirmed == null;
  }

  /** Returns the lost versions from {@code version} on, or null unless it is one of them. */
  public @Nullable LostVersions findLostVersionsFrom(long version) {
    return lostVersions != null && version >= lostVersions.start() && version < lostVersions.end()
        ? new LostVersions(version, lostVersions.end())
        : null;
  }

  /**
   * Returns the content with which a restore moves this document from {@code savedVersion} to
   * {@code newVersion}.
   *
   * @param hasHeldMoney whether the backup has a deposit, after which no currency can have been set
   */
  public StoredPolicy applyRestore(long savedVersion, long newVersion, boolean hasHeldMoney) {
    return of(
        toPolicy(),
        new LostVersions(lostVersions == null ? savedVersion : lostVersions.start(), newVersion),
        hasHeldMoney && hasConfirmedCurrency());
  }

  /**
   * Returns the content after {@code update}. A new policy outranks every lost one, unless it only
   * states the currency. A repeated change of the currency confirms nothing: another may follow.
   */
  public StoredPolicy applyUpdate(VersionedPolicy update) {
    Policy next = update.policy();
    boolean confirmsCurrency = Boolean.TRUE.equals(update.currencyConfirmed());
    boolean isConfirmed = hasConfirmedCurrency() || confirmsCurrency;
    LostVersions repeated = findLostVersionsFrom(update.version());
    if (repeated != null) {
      return of(next, new LostVersions(repeated.start() + 1, repeated.end()), isConfirmed);
    }
    boolean keepsLimits =
        next.equals(
            new Policy(
                next.currency(),
                allowanceLimits,
                retentionMillis,
                guarantee,
                sealingTickets,
                expiryMarginMillis,
                controls));
    return of(
        next,
        confirmsCurrency && keepsLimits ? lostVersions : null,
        isConfirmed || !next.currency().equals(currency));
  }
}
