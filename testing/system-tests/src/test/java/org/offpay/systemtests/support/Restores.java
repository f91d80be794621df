package org.offpay.systemtests.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.offpay.admin.ClusterDirectory;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.ServerId;
import org.offpay.admin.backup.BackupWriter;
import org.offpay.admin.provision.ClusterLayout;
import org.offpay.api.Validation;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.api.policy.VersionedPolicy;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.crypto.keyring.KeyFiles;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.sample.SampleBank;
import org.offpay.protocol.WalletId;
import org.offpay.protocol.crypto.PortableCryptoProvider;

/** Runs {@code offpay backup restore} for the layout of a local cluster. */
public record Restores(Path backup, Path offlineDirectory, List<String> options)
    implements LocalCluster.Provisioning {
  public static Restores of(Path backup, LocalCluster oldCluster, String... options) {
    return new Restores(backup, oldCluster.getDirectory().getOfflineDirectory(), List.of(options));
  }

  /** Writes a cluster that is restored from the backup of a new bank. */
  public static void writeRestoredBank(ClusterDirectory directory, ClusterLayout layout)
      throws IOException {
    try (LocalCluster original = LocalCluster.start(new LocalClusterOptions(1, 1));
        SampleBank bank = new SampleBank(original.getDirectory())) {
      // A backup without a deposit would leave the currency unconfirmed.
      WalletId wallet = bank.createWallet("first").id();
      bank.getBankApi().execute(BankCalls.depositFunds(TransactionRequest.of(wallet, 1, "first")));
      Path backup = original.getDirectory().getPath().resolve("backup");
      BackupWriter.writeBackup(original.getAdmin(), backup);
      of(backup, original, "--shards=" + layout.shardCount()).writeCluster(directory, layout);
    }
  }

  /** Confirms the currency if the restore of {@code cluster} may have lost it. */
  public static void confirmCurrency(LocalCluster cluster) throws IOException {
    try (ApiClient client =
        GatewayClients.load(cluster.getDirectory().configFile())
            .createBankClient()
            .withRetryTimeout(TestCluster.TIMEOUT)) {
      VersionedPolicy current = client.execute(BankCalls.getPolicy());
      if (current.currencyConfirmed() != null) {
        assertThat(
                client.execute(BankCalls.readFeed(null, null, Validation.MAX_BATCH_SIZE)).events())
            .as("events of a ledger whose currency is unconfirmed")
            .allMatch(event -> event.amount() == 0);
        client.execute(
            BankCalls.updatePolicy(new VersionedPolicy(current.version(), current.policy(), true)));
      }
    }
  }

  @Override
  public void writeCluster(ClusterDirectory directory, ClusterLayout layout) throws IOException {
    assertThat(runRestore(directory.getPath(), layout).requireSuccess())
        .contains("The root key was copied to " + directory.getOfflineDirectory());
  }

  public CommandResult runRestore(Path directory, ClusterLayout layout) throws IOException {
    return CommandResult.runOffpay(listArguments(directory, layout).toArray(String[]::new));
  }

  public List<String> listArguments(Path directory, ClusterLayout layout) {
    Stream<String> arguments =
        Stream.of(
            "backup",
            "restore",
            backup.toString(),
            "--offline-keys=" + offlineDirectory,
            "--directory=" + directory,
            "--nodes=" + String.join(",", layout.nodeSpecs()),
            "--gateways=" + String.join(",", layout.gatewaySpecs()));
    return Stream.concat(arguments, options.stream()).toList();
  }

  /** Opens the first key ring of a cluster, as its gateway 0 does. */
  public static OnlineKeys openKeys(ClusterDirectory directory) {
    Path gateway = directory.getServerDirectory(ServerId.ofGateway(0));
    return new OnlineKeys(
        PortableCryptoProvider.INSTANCE,
        KeyRingDocument.TYPE.readInitialValue(gateway).decodeRing(),
        KeyFiles.readWrappingKey(gateway));
  }
}
