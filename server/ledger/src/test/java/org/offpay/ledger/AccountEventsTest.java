package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Attribution;
import org.offpay.ledger.api.EntryFormat;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.StatusCause;
import org.offpay.ledger.api.WalletStatus;
import org.offpay.ledger.api.command.AddDevice;
import org.offpay.ledger.api.command.Attributed;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.ReplaceKey;
import org.offpay.ledger.api.command.RevokeDevice;
import org.offpay.ledger.api.command.SealOutbox;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.SetWalletStatus;
import org.offpay.ledger.api.command.Withdraw;
import org.offpay.ledger.api.feed.EventNote;
import org.offpay.ledger.api.feed.FeedCodec;
import org.offpay.ledger.api.feed.FeedEvent;
import org.offpay.ledger.api.feed.FeedPage;
import org.offpay.ledger.api.feed.FeedRecord;
import org.offpay.ledger.api.query.CheckAccountEvents;
import org.offpay.ledger.api.query.ListAccountEvents;
import org.offpay.ledger.api.query.ReadFeed;
import org.offpay.ledger.api.query.ReadStatement;
import org.offpay.protocol.Outcome;
import org.offpay.protocol.PaymentLayout;
import org.offpay.protocol.WalletId;

class AccountEventsTest {
  private final TestShard shard = new TestShard(0, 1);

  @Test
  void readFeed_doubleSpendUploadedTwice_hasOneEventAndTheBlock() {
    WalletId payer = shard.createWallet(100);
    WalletId payee = shard.createWallet(0);
    AllowanceTerms allowance = shard.issueAllowance(payer, 50);
    shard.settle(TestPayment.create(allowance, 0, payee, 10));
    TestPayment conflict = TestPayment.create(allowance, 0, payee, 20);
    assertThat(shard.ledger.getLatestFraudMillis()).isZero();

    shard.settle(conflict);
    shard.settle(conflict);
    shard.call(new SetWalletStatus(payer, WalletStatus.ACTIVE, "pardon"));
    shard.call(new SetWalletStatus(payer, WalletStatus.ACTIVE, "pardon"));

    long nowMillis = shard.timeMillis;
    assertThat(readAccountEvents())
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("cause.timeMillis")
        .containsExactly(
            new FeedEvent.Registered(nowMillis, payer, "customer-0"),
            new FeedEvent.Registered(nowMillis, payee, "customer-1"),
            new FeedEvent.DoubleSpent(
                nowMillis, Arrays.copyOf(conflict.bytes(), PaymentLayout.SIGNED_LENGTH)),
            new FeedEvent.StatusChanged(
                nowMillis,
                payer,
                new StatusCause(WalletStatus.BLOCKED, 0, Outcome.SERIAL_CONFLICT, null)),
            new FeedEvent.StatusChanged(
                nowMillis, payer, new StatusCause(WalletStatus.ACTIVE, 0, null, "pardon")));
    assertThat(shard.ledger.getLatestFraudMillis()).isEqualTo(nowMillis);
    assertThat(shard.call(new ReadStatement(payer, 0, 100)).records()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {EntryFormat.V1, EntryFormat.V5})
  void readFeed_upgradedShard_hasAccountEventsOnlyOnceEnabled(int formerFormat) {
    shard.entryFormat = formerFormat;
    shard.createWallet(0);
    shard.entryFormat = EntryFormat.V6;
    shard.createWallet(0);
    shard.restart();
    shard.createWallet(0);
    assertThat(shard.call(new CheckAccountEvents())).isFalse();

    shard.call(new SetAccountEvents(true));
    WalletId wallet = shard.createWallet(0);

    assertThat(readAccountEvents()).extracting(FeedEvent::wallet).containsExactly(wallet);
  }

  @Test
  void listAccountEvents_attributedCommandsSentTwice_hasEachChangeOnceWithItsFirstActor() {
    WalletId wallet = shard.createWallet(0);
    shard.createWallet(0);
    List<Command<?>> commands =
        List.of(
            new Deposit(wallet, 5, "deposit"),
            new ReplaceKey(wallet, 0, null),
            new AddDevice(wallet, "Till", true, null),
            new RevokeDevice(wallet, "Till"));
    for (String actor : List.of("first", "second")) {
      commands.forEach(
          command -> shard.call(Attributed.wrap(command, new Attribution(actor, "ticket"))));
    }
    shard.assertRefused(
        Attributed.wrap(new Withdraw(wallet, 6, "refused"), new Attribution("third", "")),
        RefusalCode.INSUFFICIENT_FUNDS);
    shard.call(new SetWalletStatus(wallet, WalletStatus.FROZEN, "without actor"));

    FeedPage first = shard.call(new ListAccountEvents(wallet, 0, 2));
    FeedPage rest = shard.call(new ListAccountEvents(wallet, first.nextPosition(), 10));

    EventNote note = new EventNote(new Attribution("first", "ticket"), "", null);
    assertThat(Stream.concat(first.records().stream(), rest.records().stream()))
        .map(
            record -> record.decode().getClass().getSimpleName(),
            record -> FeedCodec.findNote(record.bytes()))
        .containsExactly(
            tuple("Registered", null),
            tuple("KeyChanged", note),
            tuple("DeviceChanged", note),
            tuple("DeviceChanged", note),
            tuple("StatusChanged", null));
    assertThat(rest.nextPosition()).isEqualTo(rest.endPosition());
    assertThat(shard.call(new ReadStatement(wallet, 0, 10)).records())
        .map(record -> FeedCodec.findNote(record.bytes()))
        .containsExactly(note);
  }

  @Test
  void wrap_commandThatOnlyNodesMaySend_isRefused() {
    assertThatThrownBy(() -> Attributed.wrap(new SealOutbox(0), new Attribution("gateway", "")))
        .hasMessage("SealOutbox takes no attribution");
  }

  @Test
  void encode_longestStatusChange_fitsInARecord() {
    FeedEvent event =
        new FeedEvent.StatusChanged(
            Long.MAX_VALUE,
            new WalletId(Long.MAX_VALUE),
            new StatusCause(
                WalletStatus.BLOCKED,
                Long.MAX_VALUE,
                Outcome.SERIAL_CONFLICT,
                "x".repeat(Limits.MAX_TEXT_BYTES)));

    assertThat(FeedCodec.decode(FeedCodec.encode(event))).isEqualTo(event);
  }

  private List<FeedEvent> readAccountEvents() {
    return shard.call(new ReadFeed(0, 100)).records().stream()
        .map(FeedRecord::decode)
        .filter(FeedEvent.AccountEvent.class::isInstance)
        .toList();
  }
}
