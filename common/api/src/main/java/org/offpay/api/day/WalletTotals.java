package org.offpay.api.day;

import com.fasterxml.jackson.annotation.JsonPropertyDescription;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.offpay.api.history.EventType;
import org.offpay.api.history.StatementEntry;
import org.offpay.protocol.WalletId;

/** What some events add up to for one wallet. Each amount is in minor units. */
public record WalletTotals(
    WalletId wallet,
    long saleCount,
    @JsonPropertyDescription("Payments from other wallets.") long gross,
    @JsonPropertyDescription("Compensations and paid claims that it received.") long compensations,
    @JsonPropertyDescription("Its own refunds.") long refunds,
    long chargebacks,
    @JsonPropertyDescription("Its transfers to the fee wallet, less those from it.") long fees,
    @JsonPropertyDescription("Of all its events, including deposits, loads and payouts.")
        long balanceChange) {

  public static WalletTotals createEmpty(WalletId wallet) {
    return new WalletTotals(wallet, 0, 0, 0, 0, 0, 0, 0);
  }

  /** Returns the totals of one entry in the bank's statement of {@code wallet}. */
  public static WalletTotals ofEntry(
      WalletId wallet, StatementEntry entry, @Nullable WalletId feeWallet) {
    EventType type = entry.type();
    long change = entry.balanceChange();
    boolean isSale = type == EventType.PAYMENT && change > 0 && entry.escrowChange() == 0;
    long returned = type == EventType.REFUND ? Math.max(0, -change) : 0;
    boolean isChargeback = entry.chargebackReference() != null;
    return new WalletTotals(
        wallet,
        isSale ? 1 : 0,
        isSale ? change : 0,
        type == EventType.COMPENSATION ? Math.max(0, change) : 0,
        isChargeback ? 0 : returned,
        isChargeback ? returned : 0,
        type == EventType.TRANSFER && Objects.equals(feeWallet, entry.counterparty()) ? -change : 0,
        change);
  }

  public WalletTotals plus(WalletTotals other) {
    return new WalletTotals(
        wallet,
        saleCount + other.saleCount,
        Math.addExact(gross, other.gross),
        Math.addExact(compensations, other.compensations),
        Math.addExact(refunds, other.refunds),
        Math.addExact(chargebacks, other.chargebacks),
        Math.addExact(fees, other.fees),
        Math.addExact(balanceChange, other.balanceChange));
  }

  public long computeNet() {
    return gross + compensations - refunds - chargebacks - fees;
  }

  /** Returns whether any part of the net amount is not 0. */
  public boolean hasTakings() {
    return gross != 0 || compensations != 0 || refunds != 0 || chargebacks != 0 || fees != 0;
  }
}
