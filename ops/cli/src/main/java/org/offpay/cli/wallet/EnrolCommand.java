package org.offpay.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.offpay.api.ApiException;
import org.offpay.api.wallet.WalletDevice;
import org.offpay.client.ApiClient;
import org.offpay.protocol.BankId;
import org.offpay.protocol.DisplayNames;
import org.offpay.wallet.Device;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "enrol",
    aliases = "enroll",
    description = "Create a key and attach it to a wallet with the bank's one-time code.")
final class EnrolCommand extends WalletSubcommand {
  @Parameters(paramLabel = "CODE", description = "The code from 'offpay bank register'.")
  private String code;

  @Option(
      names = "--again",
      description = "Enrol the directory's wallet again. Its payments are kept.")
  private boolean again;

  @Mixin private GatewayOptions gateways;

  @Option(
      names = "--bank-id",
      paramLabel = "ID",
      description = "Pins the bank's root key. Required with --gateway; see 'offpay keys list'.")
  private @Nullable String bankIdText;

  @Override
  WalletDirectory openDirectory(Path directoryPath) throws IOException {
    if (WalletDirectory.isEnrolled(directoryPath) && !again) {
      throw new IllegalArgumentException(
          directoryPath + " already holds a wallet: pass another --directory, or --again");
    }
    return WalletDirectory.create(directoryPath, code);
  }

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    BankId bankId = readBankId();
    GatewaySettings settings = gateways.readSettings();
    Wallet wallet;
    try (ApiClient client = settings.createClient()) {
      wallet = enrolKey(directory, client, bankId);
    }
    directory.saveGateways(settings);

    record Result(String wallet, String displayName, @Nullable WalletDevice device) {}
    WalletDevice device = wallet.findAddedDevice().orElse(null);
    String name = DisplayNames.sanitize(wallet.getCertificate().displayName());
    output.printResult(
        new Result(wallet.getId().toString(), name, device),
        "Enrolled wallet "
            + wallet.getId()
            + " "
            + name
            + (device == null ? "" : " as device " + device.name()));
  }

  /**
   * An added device's sales are on its statement by the id of its key. So it keeps the key if the
   * bank accepts that, as it does only after a restore that has lost the enrolment.
   */
  private Wallet enrolKey(WalletDirectory directory, ApiClient client, BankId bankId)
      throws IOException {
    Optional<Device> added = directory.findAddedDevice();
    try {
      if (added.isPresent()) {
        Wallet wallet = OnlineWallet.enrol(added.get(), client, bankId, code);
        directory.deleteStagedKeys();
        return wallet;
      }
    } catch (ApiException e) {
      if (e.isRetryable()) {
        throw e;
      }
    }
    Wallet wallet = OnlineWallet.enrol(directory.getDevice(), client, bankId, code);
    directory.activateNewKey();
    return wallet;
  }

  private BankId readBankId() throws IOException {
    return bankIdText != null
        ? BankId.parse(bankIdText)
        : gateways
            .findClusterBankId()
            .orElseThrow(() -> new IllegalArgumentException("--gateway requires --bank-id"));
  }
}
