package org.offpay.systemtests.restore;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.offpay.admin.GatewayClients;
import org.offpay.api.ApiJson;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.localcluster.LocalCluster;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/**
 * The bank's own systems. They remember each applied request, to repeat it after a restore.
 * Thread-safe.
 */
final class ModelBank {
  private final Queue<ApiCall<?>> appliedCalls = new ConcurrentLinkedQueue<>();
  private final Queue<WalletId> wallets = new ConcurrentLinkedQueue<>();
  private volatile LocalCluster cluster;
  private volatile ApiClient bankApi;
  private volatile ApiClient publicApi;

  ModelBank(LocalCluster cluster) throws IOException {
    connectTo(cluster);
  }

  void connectTo(LocalCluster target) throws IOException {
    cluster = target;
    GatewayClients gateways = GatewayClients.load(target.getDirectory().configFile());
    publicApi = gateways.createPublicClient().withRetryTimeout(TestCluster.TIMEOUT);
    bankApi = gateways.createBankClient().withRetryTimeout(TestCluster.TIMEOUT);
  }

  ApiClient getPublicApi() {
    return publicApi;
  }

  <R> R executeOnce(ApiCall<R> call) throws IOException {
    return bankApi.execute(call);
  }

  <R> R executeRepeatable(ApiCall<R> call) throws IOException {
    R result = bankApi.execute(call);
    appliedCalls.add(call);
    return result;
  }

  WalletId registerWallet(String name) throws IOException {
    WalletId wallet =
        executeRepeatable(BankCalls.registerWallet(new Registration(name, name, null))).wallet();
    wallets.add(wallet);
    return wallet;
  }

  void changeStatus(WalletId wallet, AccountStatus status) throws IOException {
    String reference = UUID.randomUUID().toString();
    long timeMillis =
        bankApi
            .execute(BankCalls.changeStatus(wallet, new StatusChange(status, reference)))
            .timeMillis();
    appliedCalls.add(
        BankCalls.changeStatus(wallet, new StatusChange(status, reference, timeMillis)));
  }

  List<ApiCall<?>> listRepeatableCalls() {
    return List.copyOf(appliedCalls);
  }

  WalletDetails readWallet(WalletId wallet) throws IOException {
    return bankApi.execute(BankCalls.getWallet(wallet, Consistency.STRONG));
  }

  List<WalletDetails> readWallets() throws IOException {
    List<WalletDetails> details = new ArrayList<>();
    for (WalletId wallet : wallets) {
      details.add(readWallet(wallet));
    }
    return details;
  }

  CommandResult runCommand(String words) {
    return CommandResult.runInProcess(
        Stream.concat(
                Stream.of(words.split(" ")),
                Stream.of("--cluster=" + cluster.getDirectory().getPath()))
            .toArray(String[]::new));
  }

  <T> List<T> readList(String words, Class<T[]> type) throws IOException {
    return List.of(
        ApiJson.readResponse(
            runCommand(words + " --json").requireSuccess().getBytes(StandardCharsets.UTF_8), type));
  }
}
