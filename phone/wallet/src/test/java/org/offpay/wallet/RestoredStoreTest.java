package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.Verdict;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.wallet.store.MemoryWalletStore;

/** A store that is restored together with its counter, so that only the bank can reveal it. */
class RestoredStoreTest {
  @AutoClose private final TestBank bank = new TestBank();
  private final TestPhone payer =
      TestPhone.createWithCounter(bank, "Payer", new MemoryWalletStore());
  private final TestPhone payee = new TestPhone(bank, "Payee");

  @Test
  void unloadAllowances_pendingPaymentOffsetsAForgottenOne_signsNothing() throws IOException {
    payer.loadAmount(600);
    payer.payAmount(new TestPhone(bank, "Offline"), 100);
    TestPhone restored = copyPayer();
    payer.payAmount(payee, 40);
    payee.online.synchronize();

    assertThat(restored.online.unloadAllowances()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 174})
  void synchronize_originalHasUnloadedTheReplacedAllowance_neitherSignsNorSpends(int elapsedHours)
      throws IOException {
    payer.loadAmount(600);
    bank.advanceTime(Duration.ofHours(20).toMillis());
    loseLoadAnswer();
    TestPhone restored = copyPayer();
    payer.online.synchronize();
    payer.payAmount(payee, 100);
    bank.advanceTime(Duration.ofHours(elapsedHours).toMillis());

    restored.online.synchronize();

    assertThat(restored.wallet.getSummary().computeSpendableAmount()).isZero();
    payee.online.synchronize();
    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(100);
  }

  @Test
  void synchronize_carriesItsOwnForgottenPacket_stopsSpending() throws IOException {
    payer.loadAmount(600);
    payer.online.synchronize();
    TestPhone restored = copyPayer();
    payer.payAmount(payee, 100);

    restored.online.synchronize(
        new OnlineWallet.PacketCarrier() {
          @Override
          public List<byte[]> listPackets() {
            return List.of(payee.getLatestPayment().packet());
          }

          @Override
          public void storeVerdicts(List<Verdict> verdicts, Duration retryAfter) {}
        });

    assertThat(restored.wallet.getSummary().computeSpendableAmount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"synchronize", "unload"})
  void onlineCall_declineOffsetsAPaymentOfAReleasedAllowance_neitherSignsNorSpends(String call)
      throws IOException {
    loadAndPayDeclined();
    bank.advanceTime(Duration.ofHours(20).toMillis());
    loseLoadAnswer();
    TestPhone restored = copyPayer();
    // The unload of the replaced allowance is the forgotten payment.
    payer.online.synchronize();
    payer.payAmount(payee, 40);
    bank.advanceTime(Duration.ofHours(174).toMillis());

    if (call.equals("unload")) {
      restored.online.unloadAllowances();
    } else {
      restored.online.synchronize();
    }

    payee.online.synchronize();
    assertThat(bank.getBalanceChange(payee.wallet.getId())).isEqualTo(40);
    assertThat(restored.wallet.getSummary().allowances()).noneMatch(AllowanceRecord::spendable);
  }

  @Test
  void loadAllowance_declineAndUnavailableStatement_asksOnceAndSignsNothing() throws IOException {
    loadAndPayDeclined();
    bank.sync.isStatementUnavailable = true;

    assertThat(payer.loadAmount(70).ceiling()).isEqualTo(70);

    assertThat(bank.sync.refusedStatementCount).hasValue(1);
    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(120);
    assertThatThrownBy(payer.online::unloadAllowances).hasMessageContaining("a shard is down");
    assertThat(payer.wallet.listPayments(Long.MAX_VALUE, 9)).hasSize(1);
  }

  @Test
  void loadAllowance_repeatedMergeAndUnavailableStatement_waitsForIt() throws IOException {
    loadAndPayDeclined();
    loseLoadAnswer();
    bank.sync.isStatementUnavailable = true;

    assertThatThrownBy(() -> payer.loadAmount(90)).hasMessageContaining("a shard is down");

    assertThat(payer.wallet.getSummary().computeSpendableAmount()).isEqualTo(50);
    bank.sync.isStatementUnavailable = false;
    assertThat(payer.loadAmount(90).ceiling()).isEqualTo(140);
  }

  @ParameterizedTest
  @ValueSource(strings = {"synchronize", "unload"})
  void onlineCall_forgottenLoadHasPaid_stopsSpendingTheEarlierAllowance(String call)
      throws IOException {
    payer.loadAmount(100);
    TestPhone restored = copyPayer();
    // An explicit lifetime prevents the merge.
    payer.online.loadAllowance(new AllowanceRequest(500, null, 3_600_000L, null, null));
    payer.payAmount(payee, 200);
    payee.online.synchronize();

    if (call.equals("unload")) {
      assertThat(restored.online.unloadAllowances()).isEmpty();
    } else {
      bank.advanceTime(Duration.ofHours(172).toMillis());
      restored.online.synchronize();
    }

    assertThat(restored.wallet.getSummary().allowances())
        .isNotEmpty()
        .noneMatch(AllowanceRecord::spendable);
    restored.loadAmount(70);
    restored.online.synchronize();
    assertThat(restored.wallet.getSummary().computeSpendableAmount()).isEqualTo(70);
  }

  @Test
  void unloadAllowances_pendingExcessOffsetsAForgottenPayment_signsNothing() throws IOException {
    payer.loadAmount(600);
    Allowance allowance = payer.wallet.getSummary().allowances().get(0).getTerms();
    // As a merge does with what the replaced allowances have paid in between.
    new RestoreGuard(payer.device)
        .runSigningTransaction(
            rows ->
                new Payer(payer.device, rows)
                    .payOwnAddress(Schema.ALLOWANCES.get(rows, allowance.id()), 100));
    TestPhone restored = copyPayer();
    payer.payAmount(payee, 40);
    payee.online.synchronize();

    assertThat(restored.online.unloadAllowances())
        .extracting(record -> record.getPayment().amount())
        .containsExactly(100L);
  }

  @Test
  void unloadAllowances_uploadOfTheOffsettingPaymentFails_signsNothing() throws IOException {
    payer.loadAmount(600);
    payer.online.synchronize();
    payer.payAmount(new TestPhone(bank, "Offline"), 100);
    TestPhone restored = copyPayer();
    restored.device.updateStore(rows -> Schema.DATAGRAM_TOKENS.put(rows, List.of()));
    payer.payAmount(payee, 40);
    payee.online.synchronize();
    bank.failsUploads = true;

    assertThat(restored.online.unloadAllowances()).isEmpty();
  }

  private void loadAndPayDeclined() throws IOException {
    payer.loadAmount(150);
    payee.wallet.setPayerLimit(50);
    assertThat(payer.payAmount(payee, 100).getStatus())
        .isEqualTo(AcceptanceStatus.PAYER_LIMIT_EXCEEDED);
  }

  private void loseLoadAnswer() {
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(90)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
  }

  private TestPhone copyPayer() {
    TestPhone copy =
        TestPhone.createWithCounter(
            bank, "Payer", ((MemoryWalletStore) payer.device.store()).copyStore());
    copy.device
        .signingCounter()
        .writeCount(payer.device.signingCounter().readCount().orElseThrow());
    return copy;
  }
}
