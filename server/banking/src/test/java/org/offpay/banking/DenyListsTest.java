package org.offpay.banking;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.ledger.api.query.ListDeniedAllowances;
import org.offpay.protocol.AllowanceId;
import org.offpay.protocol.BankSigner;
import org.offpay.protocol.DenyList;
import org.offpay.protocol.crypto.PortableCryptoProvider;

class DenyListsTest {
  private static final BankSigner SIGNER =
      OnlineKeys.generateThrowaway(PortableCryptoProvider.INSTANCE).getSigner();
  private static final AllowanceId FROZEN = new AllowanceId(1, 1);

  private final AtomicLong nowNanos = new AtomicLong();
  private final Queue<CompletableFuture<List<ListDeniedAllowances.Result>>> shardReads =
      new ArrayDeque<>();
  private BankSigner activeSigner = SIGNER;
  private final DenyLists lists =
      new DenyLists(shardReads::remove, () -> activeSigner, nowNanos::get, 2);

  @Test
  void readUpdate_knownChecksumWithinLifetime_omitsListAndReadsNoShard() {
    queueShardRead(List.of());
    long checksum = readList().getChecksum();

    assertThat(lists.readUpdate(Optional.of(checksum)).join().denyList()).isNull();
  }

  @Test
  void readUpdate_shardDown_returnsLastCompleteListOrNone() {
    shardReads.add(CompletableFuture.failedFuture(new IOException("shard 1 is down")));
    queueShardRead(List.of());
    shardReads.add(shardReads.element());

    assertThat(readList()).isNull();
    nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));
    DenyList complete = readList();
    nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));

    assertThat(readList()).isEqualTo(complete);
    assertThat(shardReads).isEmpty();
  }

  @Test
  void readUpdate_tooManyEntries_keepsThoseOfInactiveWallets() {
    queueShardRead(
        LongStream.range(0, DenyList.MAX_ENTRY_COUNT)
            .mapToObj(low -> new AllowanceId(0, low))
            .toList());

    DenyList list = DenyList.decode(readList().encode());

    assertThat(list.getEntryCount()).isEqualTo(DenyList.MAX_ENTRY_COUNT);
    assertThat(list.containsAllowance(SIGNER.bankId(), FROZEN)).isTrue();
    assertThat(list.containsAllowance(SIGNER.bankId(), new AllowanceId(1, 2))).isFalse();
  }

  @Test
  void readUpdate_keyChangedWhileAShardIsDown_signsTheLastListAgain() {
    queueShardRead(List.of());
    shardReads.add(CompletableFuture.failedFuture(new IOException("shard 1 is down")));
    long checksum = readList().getChecksum();
    activeSigner = new BankSigner(SIGNER.bankId(), SIGNER.keyId() + 1, SIGNER.key());
    nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));

    DenyList list = readList();

    assertThat(list.signingKeyId()).isEqualTo(activeSigner.keyId());
    assertThat(list.getChecksum()).isEqualTo(checksum);
  }

  @Test
  void readUpdate_shardAddedWhileShard0IsBehind_hasALaterDate() {
    queueShardTimes(1_000, 9_000);
    queueShardTimes(2_000, 10_000, 2_000);
    long earlierMillis = readList().getIssuedAtMillis();
    nowNanos.addAndGet(TimeUnit.SECONDS.toNanos(1));

    assertThat(readList().getIssuedAtMillis()).isGreaterThan(earlierMillis);
  }

  private void queueShardTimes(long... timesMillis) {
    shardReads.add(
        completedFuture(
            LongStream.of(timesMillis)
                .mapToObj(
                    timeMillis -> new ListDeniedAllowances.Result(timeMillis, List.of(), List.of()))
                .toList()));
  }

  private void queueShardRead(List<AllowanceId> deniedByKeyReplacement) {
    shardReads.add(
        completedFuture(
            List.of(
                new ListDeniedAllowances.Result(5, List.of(), deniedByKeyReplacement),
                new ListDeniedAllowances.Result(7, List.of(FROZEN), List.of()))));
  }

  private DenyList readList() {
    return lists.readUpdate(Optional.empty()).join().denyList();
  }
}
