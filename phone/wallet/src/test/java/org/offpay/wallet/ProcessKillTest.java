package org.offpay.wallet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.wallet.AllowanceRequest;
import org.offpay.protocol.Allowance;
import org.offpay.protocol.peer.PaymentReply;
import org.offpay.wallet.store.SqliteWalletStore;

/** Two processes share a payer's and a payee's SQLite files, and get SIGKILL at random times. */
class ProcessKillTest {
  private static final int KILLS_PER_PROCESS = Integer.getInteger("offpay.killCount", 4);
  private static final int MAX_RUN_MILLIS = 150;

  @TempDir Path directory;

  /** Makes payments until it is killed, and prints each message that would leave a phone. */
  static final class SalesLoop {
    public static void main(String[] arguments) {
      Wallet payer =
          TestPhone.openWallet("Payer", new SqliteWalletStore(Path.of(arguments[0], "payer.db")));
      Wallet payee =
          TestPhone.openWallet("Payee", new SqliteWalletStore(Path.of(arguments[0], "payee.db")));
      while (!System.out.checkError()) {
        PaymentReply reply = payer.payRequest(payee.requestPayment(1));
        System.out.println("sent " + reply.getRequestId());
        Acceptance acceptance = payee.acceptPayment(reply);
        System.out.println(acceptance.getStatus() + " " + reply.getRequestId());
        payer.confirmPayment(acceptance.acknowledgement());
      }
    }
  }

  @Test
  void exchange_concurrentProcessesKilled_losesNoPaymentAndReusesNoSerial() throws Exception {
    try (TestBank bank = new TestBank()) {
      try (SqliteWalletStore payerStore = openStore("payer.db");
          SqliteWalletStore payeeStore = openStore("payee.db")) {
        TestPhone payer = new TestPhone(bank, "Payer", payerStore);
        payer.online.loadAllowance(
            new AllowanceRequest(10_000, Allowance.MAX_SERIAL_COUNT, null, null, null));
        payer.payAmount(new TestPhone(bank, "Payee", payeeStore), 1);
      }
      List<String> messages = runKilledProcesses();

      List<PaymentRecord> sent = listPendingPayments("Payer", "payer.db");
      List<PaymentRecord> accepted = listPendingPayments("Payee", "payee.db");
      List<String> stored =
          Stream.concat(formatMessages("sent ", sent), formatMessages("ACCEPTED ", accepted))
              .toList();
      assertThat(messages).hasSizeGreaterThanOrEqualTo(2 * KILLS_PER_PROCESS).isSubsetOf(stored);
      assertThat(Stream.concat(accepted.stream(), sent.stream()))
          .allMatch(record -> bank.decidePacket(record.packet()).isReceipt());
      assertThat(bank.getBalanceChange(sent.get(0).getPayment().payee().wallet()))
          .isEqualTo(sent.size());
    }
  }

  private List<String> runKilledProcesses() throws Exception {
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      Future<List<String>> otherMessages = executor.submit(() -> killRepeatedly(new Random(1)));
      return Stream.concat(killRepeatedly(new Random(2)).stream(), otherMessages.get().stream())
          .toList();
    } finally {
      executor.shutdown();
    }
  }

  private List<String> killRepeatedly(Random random) throws Exception {
    List<String> messages = new ArrayList<>();
    for (int index = 0; index < KILLS_PER_PROCESS; index++) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-XX:TieredStopAtLevel=1",
                  "-Djava.io.tmpdir=" + Files.createTempDirectory(directory, "process"),
                  "-cp",
                  System.getProperty("java.class.path"),
                  SalesLoop.class.getName(),
                  directory.toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      try (BufferedReader output = process.inputReader()) {
        messages.add(output.readLine());
        assertThat(process.waitFor(random.nextInt(MAX_RUN_MILLIS), TimeUnit.MILLISECONDS))
            .as("exited before the kill")
            .isFalse();
        // Unlike Process.destroyForcibly, this leaves the output readable.
        process.toHandle().destroyForcibly();
        output.lines().forEach(messages::add);
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
    return messages;
  }

  private List<PaymentRecord> listPendingPayments(String name, String fileName) {
    try (SqliteWalletStore store = openStore(fileName)) {
      return TestPhone.openWallet(name, store).listPendingPayments();
    }
  }

  private SqliteWalletStore openStore(String fileName) {
    return new SqliteWalletStore(directory.resolve(fileName));
  }

  private static Stream<String> formatMessages(String prefix, List<PaymentRecord> records) {
    return records.stream().map(record -> prefix + record.getPayment().requestId());
  }
}
