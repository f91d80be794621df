package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Supplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.PayeeCertificate;
import org.offpay.protocol.peer.AcceptanceStatus;
import org.offpay.protocol.peer.Acknowledgement;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.protocol.peer.PaymentRequest;
import org.offpay.wallet.store.SqliteWalletStore;

/** Checks the size of an exchange, and prints the CPU time that docs/phones/wallet.md quotes. */
class ExchangeCostTest extends TwoPhoneFixture {
  private static final int EXCHANGE_COUNT = 200;

  @ParameterizedTest
  @CsvSource({"true, 200, 1205", "true, 4096, 1269", "false, 200, 1269"})
  void exchange_longestPayeeName_takesUnder1500Bytes(
      boolean hasTickets, int serialCount, int lengthWithoutName, @TempDir Path directory)
      throws IOException {
    bank.issuesTickets = hasTickets;
    long[] payerNanos = new long[EXCHANGE_COUNT];
    long[] payeeNanos = new long[EXCHANGE_COUNT];
    try (SqliteWalletStore buyerStore = new SqliteWalletStore(directory.resolve("buyer.db"));
        SqliteWalletStore sellerStore = new SqliteWalletStore(directory.resolve("seller.db"))) {
      TestPhone buyer = new TestPhone(bank, "Buyer", buyerStore);
      Wallet seller =
          new TestPhone(bank, "n".repeat(PayeeCertificate.MAX_NAME_LENGTH), sellerStore).wallet;
      buyer.online.loadAllowance(
          new AllowanceRequest(EXCHANGE_COUNT, serialCount, null, null, null));
      for (int index = 0; index < EXCHANGE_COUNT; index++) {
        PaymentRequest request = measureCpu(payeeNanos, index, () -> seller.requestPayment(1));
        measureCpu(payerNanos, index, () -> buyer.wallet.verifyRequest(request));
        PaymentReply reply = measureCpu(payerNanos, index, () -> buyer.wallet.payRequest(request));
        Acknowledgement acknowledgement =
            measureCpu(payeeNanos, index, () -> seller.acceptPayment(reply)).acknowledgement();
        measureCpu(payerNanos, index, () -> buyer.wallet.confirmPayment(acknowledgement));

        assertThat(acknowledgement.status()).isEqualTo(AcceptanceStatus.ACCEPTED);
        assertThat(
                request.encode().length + reply.encode().length + acknowledgement.encode().length)
            .isEqualTo(lengthWithoutName + PayeeCertificate.MAX_NAME_LENGTH)
            .isLessThan(1_500);
      }
    }
    printCpuTime("payer", payerNanos);
    printCpuTime("payee", payeeNanos);
  }

  private static <T> T measureCpu(long[] totalNanos, int index, Supplier<T> step) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    T result = step.get();
    totalNanos[index] += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    return result;
  }

  private static void printCpuTime(String side, long[] nanos) {
    long firstNanos = nanos[0];
    Arrays.sort(nanos);
    System.out.printf(
        "%s CPU per exchange: first %.1f ms, median %.1f ms, p99 %.1f ms%n",
        side,
        firstNanos / 1e6,
        nanos[nanos.length / 2] / 1e6,
        nanos[nanos.length * 99 / 100 - 1] / 1e6);
  }
}
