package org.offpay.admin.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.offpay.api.policy.Policy;

class ExportDirectoryTest {
  @Test
  void readBalances_balanceAboveTheLimitOfOneAmount_isRead(@TempDir Path directory)
      throws IOException {
    Files.writeString(
        directory.resolve("wallets.csv"), "wallet,balance\n0000000000000001,90071992547409.93\n");
    List<Long> balances = new ArrayList<>();

    new ExportDirectory(directory)
        .readBalances(Policy.DEFAULT.currency(), (wallet, balance) -> balances.add(balance));

    assertThat(balances).containsExactly((1L << 53) + 1);
  }
}
