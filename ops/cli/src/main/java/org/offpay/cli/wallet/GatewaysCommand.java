package org.offpay.cli.wallet;

import java.io.IOException;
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
    try (ApiClient client = settings.createClient()) {
      client.execute(PublicCalls.getKeys()).verifyKeys(directory.getDevice().crypto(), bankId);
    }
    directory.saveGateways(settings);
    output.printResult(settings.gateways(), "The wallet now uses " + settings.gateways());
  }
}
