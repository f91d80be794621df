package org.offpay.cli.wallet;

import java.io.IOException;
import org.offpay.api.ApiException;
import org.offpay.api.ErrorCode;
import org.offpay.client.ApiClient;
import org.offpay.client.PublicCalls;
import org.offpay.protocol.BankId;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "gateways",
    description = "Replace the addresses and the CA of the bank's gateways.")
final class GatewaysCommand extends WalletSubcommand {
  @Mixin private GatewayOptions gateways;

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    GatewaySettings settings = gateways.readSettings();
    BankId bankId = directory.openWallet().getBankKeys().getBankId();
    BankId clusterBankId = gateways.findClusterBankId().orElse(bankId);
    if (!clusterBankId.equals(bankId)) {
      throw new IllegalArgumentException(
          "the cluster belongs to bank " + clusterBankId + ", the wallet to bank " + bankId);
    }
    try (ApiClient client = settings.createClient()) {
      client.execute(PublicCalls.getKeys()).verifyKeys(directory.getDevice().crypto(), bankId);
    } catch (ApiException e) {
      // A gateway that withholds its keys still settles uploads. The wallet verifies every verdict.
      if (!e.hasCode(ErrorCode.UNAVAILABLE)) {
        throw e;
      }
      printNotice("The gateways are reachable, but do not show their bank yet: " + e.getMessage());
    }
    directory.saveGateways(settings);
    output.printResult(settings.gateways(), "The wallet now uses " + settings.gateways());
  }
}
