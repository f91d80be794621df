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
import org.offpay.protocol.Verdict;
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
    bank.setDropsAnswers(true);
    assertThatThrownBy(() -> payer.loadAmount(90)).isInstanceOf(IOException.class);
    bank.setDropsAnswers(false);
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
