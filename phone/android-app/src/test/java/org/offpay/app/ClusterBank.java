package org.offpay.app;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.UUID;
import org.offpay.admin.GatewayClients;
import org.offpay.api.bank.KeyReplacement;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.TransactionRequest;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.localcluster.LocalClusterOptions;
import org.offpay.localcluster.network.TlsTunnel;
import org.offpay.protocol.WalletId;

/** A real cluster, which all tests of the process share and which ends with it. */
final class ClusterBank {
  private static ClusterBank instance;

  final GatewayClients gateways;
  final ApiClient bankApi;

  private ClusterBank() throws IOException {
    LocalCluster cluster = LocalCluster.start(new LocalClusterOptions(1, 1).withMaxCpuCount(2));
    gateways = GatewayClients.load(cluster.getDirectory().configFile());
    bankApi = gateways.createBankClient().withRetryTimeout(Duration.ofMinutes(1));
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  try {
                    cluster.close();
                  } catch (IOException e) {
                    throw new UncheckedIOException(e);
                  }
                }));
  }

  static synchronized ClusterBank getInstance() throws IOException {
    if (instance == null) {
      instance = new ClusterBank();
    }
    return instance;
  }

  WalletId registerWallet(String name, long balance) throws IOException {
    WalletId wallet =
        bankApi
            .execute(
                BankCalls.registerWallet(
                    new Registration(UUID.randomUUID().toString(), name, null)))
            .wallet();
    if (balance > 0) {
      bankApi.execute(BankCalls.depositFunds(TransactionRequest.of(wallet, balance, "deposit")));
    }
    return wallet;
  }

  String createCode(WalletId wallet) throws IOException {
    return bankApi.execute(BankCalls.createEnrolmentCode(wallet, null)).code();
  }

  String createReplacementCode(WalletId wallet) throws IOException {
    bankApi.execute(BankCalls.replaceKey(wallet, new KeyReplacement(1, null)));
    return createCode(wallet);
  }

  /** Port 0 selects a free one. */
  TlsTunnel startTunnel(int port) throws IOException {
    return TlsTunnel.start(port, gateways.gateways().get(0).publicAddress(), gateways.publicTls());
  }
}
