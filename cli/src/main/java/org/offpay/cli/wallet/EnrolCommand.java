package org.offpay.cli.wallet;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.offpay.cli.common.ClusterOption;
import org.offpay.client.ApiClient;
import org.offpay.launcher.GatewayClients;
import org.offpay.protocol.BankId;
import org.offpay.rpc.config.FileNames;
import org.offpay.wallet.OnlineWallet;
import org.offpay.wallet.Wallet;
import picocli.CommandLine.ArgGroup;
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

  @Mixin private ClusterOption cluster;

  @ArgGroup(exclusive = false, heading = "Without the cluster's directory:%n")
  private @Nullable BankOptions explicitBank;

  static final class BankOptions {
    @Option(
        names = "--gateway",
        required = true,
        split = ",",
        paramLabel = "URL",
        description = "A gateway; may be repeated.")
    List<URI> gateways;

    @Option(
        names = "--bank-id",
        required = true,
        paramLabel = "ID",
        description = "The id that the bank publishes. It pins the bank's root key.")
    String bankId;

    @Option(
        names = "--ca-certificate",
        paramLabel = "FILE",
        description = "The gateways' CA as PEM (default: the platform's authorities).")
    @Nullable Path authoritiesFile;
  }

  @Override
  WalletDirectory openDirectory(Path directoryPath) throws IOException {
    if (WalletDirectory.isEnrolled(directoryPath) && !again) {
      throw new IllegalArgumentException(
          directoryPath + " already holds a wallet: pass another --directory, or --again");
    }
    return WalletDirectory.create(directoryPath);
  }

  @Override
  void runCommand(WalletDirectory directory) throws IOException {
    BankOptions bank = explicitBank == null ? readClusterBank() : explicitBank;
    GatewaySettings settings =
        new GatewaySettings(
            GatewaySettings.VERSION,
            bank.gateways,
            bank.authoritiesFile == null ? null : Files.readString(bank.authoritiesFile));
    Wallet wallet;
    try (ApiClient client = settings.createClient()) {
      wallet = OnlineWallet.enrol(directory.getDevice(), client, BankId.parse(bank.bankId), code);
    }
    directory.saveGateways(settings);

    record Result(String wallet, String displayName) {}
    Result result = new Result(wallet.getId().toString(), wallet.getCertificate().displayName());
    output.printResult(result, "Enrolled wallet " + result.wallet() + " " + result.displayName());
  }

  private BankOptions readClusterBank() throws IOException {
    GatewayClients clients = GatewayClients.load(cluster.getConfigFile());
    BankOptions bank = new BankOptions();
    bank.gateways =
        clients.gateways().stream()
            .map(gateway -> URI.create("https://" + gateway.publicAddress()))
            .toList();
    bank.bankId = clients.bankId().toString();
    bank.authoritiesFile =
        cluster.getDirectory().getOperatorDirectory().resolve(FileNames.TLS_AUTHORITIES);
    return bank;
  }
}
