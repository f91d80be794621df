package org.offpay.systemtests.phones;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.history.EventType;
import org.offpay.api.history.StatementEntry;
import org.offpay.api.history.StatementPage;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.protocol.WalletId;

/** Compares the phones of one wallet with its statement, once all of them have synchronized. */
final class BankComparison {
  private final ApiClient bankApi;
  private final WalletId wallet;
  private final List<StatementEntry> entries;

  BankComparison(ApiClient bankApi, WalletId wallet) throws IOException {
    this.bankApi = bankApi;
    this.wallet = wallet;
    StatementPage page = bankApi.execute(BankCalls.getStatement(wallet, null, null, 1_000));
    assertThat(page.hasMore()).isFalse();
    entries = page.entries();
  }

  long countLoads() {
    return entries.stream().filter(entry -> entry.type() == EventType.ALLOWANCE).count();
  }

  /** {@code users} starts with the wallet's owner. */
  void assertPhonesAgree(List<PhoneUser> users) throws IOException {
    Set<String> paidIds =
        entries.stream()
            .filter(
                entry -> Set.of(EventType.PAYMENT, EventType.COMPENSATION).contains(entry.type()))
            .filter(entry -> entry.counterparty() != null && !entry.counterparty().equals(wallet))
            .map(StatementEntry::reference)
            .collect(Collectors.toSet());
    Set<String> unknownIds = new HashSet<>(paidIds);
    for (PhoneUser user : users) {
      for (ScriptedPhone.Entry entry : user.phone.readHoldings().entries()) {
        unknownIds.remove(entry.paymentId());
        assertEntryAgrees(user, entry, paidIds.contains(entry.paymentId()));
      }
      user.refundedAmounts.forEach(
          (paymentId, bounds) ->
              assertThat(sumRefunds(paymentId))
                  .as("%s's refunds of %s", user.name, paymentId)
                  .isBetween(bounds.min, bounds.max));
    }
    PhoneUser owner = users.get(0);
    assertThat(unknownIds).as("payments that no phone of %s lists", owner.name).isEmpty();
    assertLoadCount(owner);
    assertEscrowAgrees(owner);
  }

  void assertLoadCount(PhoneUser owner) {
    assertThat(countLoads())
        .as("%s's loads", owner.name)
        .isBetween(owner.loadCount.min, owner.loadCount.max);
  }

  private void assertEntryAgrees(PhoneUser user, ScriptedPhone.Entry entry, boolean isPaid) {
    String description = user.name + "'s " + entry;
    assertThat(entry.state())
        .as(description)
        .isIn(isPaid ? List.of("settled") : List.of("declined", "rejected"));
    assertThat(entry.refundedAmount()).as(description).isEqualTo(sumRefunds(entry.paymentId()));
    if (isPaid && entry.isReceived() && entry.isDeclined()) {
      assertThat(entry.refundedAmount()).as(description).isEqualTo(entry.amount());
    }
  }

  private void assertEscrowAgrees(PhoneUser owner) throws IOException {
    WalletDetails details = bankApi.execute(BankCalls.getWallet(wallet, Consistency.STRONG));
    assertThat(details.status())
        .as("%s, who is honest", owner.name)
        .isEqualTo(AccountStatus.ACTIVE);
    ScriptedPhone.Holdings holdings = owner.phone.readHoldings();
    long unspentAmount =
        holdings.unspentByAllowance().values().stream().mapToLong(Long::longValue).sum();
    long unsettledAmount =
        holdings.entries().stream()
            .filter(entry -> holdings.unspentByAllowance().containsKey(entry.allowanceId()))
            .filter(entry -> !entry.state().equals("settled"))
            .mapToLong(ScriptedPhone.Entry::amount)
            .sum();
    // An older store does not know which of the unsettled payments it has counted as spent.
    assertThat(details.funds().escrow() - unspentAmount)
        .as("%s's escrow beyond %s", owner.name, holdings)
        .isBetween(owner.hasLostRecords ? 0 : unsettledAmount, unsettledAmount);
  }

  private long sumRefunds(String paymentId) {
    return entries.stream()
        .filter(entry -> entry.type() == EventType.REFUND && entry.reference().equals(paymentId))
        .mapToLong(StatementEntry::amount)
        .sum();
  }
}
