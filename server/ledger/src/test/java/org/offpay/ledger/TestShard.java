package org.offpay.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.offpay.ledger.api.AllowanceTerms;
import org.offpay.ledger.api.Cbor;
import org.offpay.ledger.api.Decision;
import org.offpay.ledger.api.RefusalCode;
import org.offpay.ledger.api.RefusalException;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.ShardRequest;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.Deposit;
import org.offpay.ledger.api.command.IssueAllowance;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.api.command.SetAccountEvents;
import org.offpay.ledger.api.command.VerifiedAuthorization;
import org.offpay.ledger.api.query.Query;
import org.offpay.ledger.api.query.ReadWallet;
import org.offpay.ledger.api.query.WalletState;
import org.offpay.protocol.WalletId;

/** One ledger on a {@link MemoryStore}, with one log entry per call. */
final class TestShard {
  static final long START_MILLIS = 1_800_000_000_000L;
  static final long LIFETIME_MILLIS = 1_000;
  static final long GRACE_MILLIS = 2_000;
  static final long RETENTION_MILLIS = 4_000;

  /** Every entry that has been applied. */
  final List<byte[]> log = new ArrayList<>();

  MemoryStore store = new MemoryStore();
  Ledger ledger;
  long timeMillis = START_MILLIS;
  int entryFormat = LogEntryEncoder.LATEST_FORMAT;
  private final int number;
  private long uniqueNumber;

  TestShard(int number, int shardCount) {
    this.number = number;
    ledger = Ledger.open(number, shardCount, store, store);
  }

  /** Returns a shard whose feed has only money movements, like an upgraded one. */
  static TestShard createWithoutAccountEvents() {
    TestShard shard = new TestShard(0, 1);
    shard.call(new SetAccountEvents(false));
    return shard;
  }

  static <R> R unwrap(ShardRequest<R> request, Reply reply) {
    requireJacksonBytes(request);
    requireJacksonBytes(reply instanceof Reply.Success success ? success.result() : reply);
    return ShardCodec.decodeReply(request, ShardCodec.encodeReply(reply));
  }

  /** Jackson encodes a list, as one header byte and its elements, without the fast path. */
  private static void requireJacksonBytes(Object value) {
    byte[] list = Cbor.encode(List.of(value));
    assertThat(Cbor.encode(value)).isEqualTo(Arrays.copyOfRange(list, 1, list.length));
  }

  static byte[] createBytes(int length, long seed) {
    byte[] bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  void restart() {
    store = ledger.flush(store::copy);
    ledger = Ledger.open(number, 1, store, store);
  }

  <R> R call(ShardRequest<R> request) {
    if (request instanceof Command<?> command) {
      return unwrap(
          request, applyEntry(startEntry(List.of(command)).finishEntry()).replies().get(0));
    }
    return unwrap(
        request,
        ledger.query((Query<?>) ShardCodec.decodeRequest(ShardCodec.encodeRequest(request))));
  }

  void assertRefused(ShardRequest<?> request, RefusalCode expectedCode) {
    assertThatThrownBy(() -> call(request))
        .isInstanceOfSatisfying(
            RefusalException.class,
            refusal -> assertThat(refusal.getCode()).isEqualTo(expectedCode));
  }

  Decision settle(TestPayment payment) {
    LogEntryEncoder entry = startEntry(List.of());
    entry.addPayment(payment.bytes(), 0, payment.screenOn(ledger).matchingIndexes().get(0));
    return Decision.unpack(applyEntry(entry.finishEntry()).decisions()[0]);
  }

  void advanceTo(long newTimeMillis) {
    timeMillis = newTimeMillis;
    applyEntry(startEntry(List.of()).finishEntry());
  }

  WalletId createWallet(long balance) {
    WalletId wallet =
        call(new RegisterWallet("customer-" + uniqueNumber++, number, "Tea stall", null)).wallet();
    if (balance > 0) {
      call(new Deposit(wallet, balance, "opening"));
    }
    return wallet;
  }

  WalletState readWallet(WalletId wallet) {
    return call(new ReadWallet(wallet));
  }

  VerifiedAuthorization authorize(WalletId wallet) {
    WalletState state = readWallet(wallet);
    return new VerifiedAuthorization(
        state.profile().keyVersion(),
        state.requestSequence() + 1,
        createBytes(32, uniqueNumber++),
        timeMillis + 100);
  }

  IssueAllowance createIssue(
      WalletId wallet, long ceiling, long maxPaymentAmount, int serialCount, long retentionMillis) {
    return new IssueAllowance(
        wallet,
        authorize(wallet),
        new IssueAllowance.Parameters(
            createBytes(16, uniqueNumber++),
            createBytes(65, wallet.value()),
            ceiling,
            maxPaymentAmount,
            serialCount,
            LIFETIME_MILLIS,
            GRACE_MILLIS,
            retentionMillis,
            1),
        false);
  }

  IssueAllowance createIssue(WalletId wallet, long ceiling) {
    return createIssue(wallet, ceiling, ceiling, 200, RETENTION_MILLIS);
  }

  AllowanceTerms issueAllowance(WalletId wallet, long ceiling) {
    return call(createIssue(wallet, ceiling));
  }

  private LogEntryEncoder startEntry(List<? extends Command<?>> commands) {
    return TestPayment.startEntry(entryFormat, timeMillis, false, commands);
  }

  private EntryResult applyEntry(ByteBuffer entry) {
    byte[] bytes = new byte[entry.remaining()];
    entry.duplicate().get(bytes);
    log.add(bytes);
    return ledger.apply(entry);
  }
}
