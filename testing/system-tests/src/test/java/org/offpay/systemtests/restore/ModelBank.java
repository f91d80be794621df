package org.offpay.systemtests.restore;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.offpay.admin.CertificateOperations;
import org.offpay.admin.GatewayClients;
import org.offpay.admin.provision.PemFiles;
import org.offpay.api.ApiException;
import org.offpay.api.ApiJson;
import org.offpay.api.ErrorCode;
import org.offpay.api.approval.ApprovalDecision;
import org.offpay.api.approval.PendingApproval;
import org.offpay.api.bank.AccountStatus;
import org.offpay.api.bank.ClosureRequest;
import org.offpay.api.bank.Registration;
import org.offpay.api.bank.StatusChange;
import org.offpay.api.bank.Transaction;
import org.offpay.api.bank.WalletDetails;
import org.offpay.api.bank.WalletSettings;
import org.offpay.api.wallet.Consistency;
import org.offpay.client.ApiCall;
import org.offpay.client.ApiClient;
import org.offpay.client.BankCalls;
import org.offpay.cluster.config.FileNames;
import org.offpay.cluster.tls.Role;
import org.offpay.localcluster.LocalCluster;
import org.offpay.protocol.WalletId;
import org.offpay.systemtests.support.CommandResult;
import org.offpay.systemtests.support.TestCluster;

/**
 * The bank's own systems. They remember each applied request, to repeat it after a restore.
 * Thread-safe.
 */
final class ModelBank {
  static final long APPROVAL_THRESHOLD = 2_000_000;
  static final String PROFILE = "full";

  private final Queue<ApiCall<?>> appliedCalls = new ConcurrentLinkedQueue<>();
  private final Queue<WalletId> wallets = new ConcurrentLinkedQueue<>();
  private volatile LocalCluster cluster;
  private volatile ApiClient bankApi;
  private volatile ApiClient publicApi;
  private volatile ApiClient approverApi;

  ModelBank(LocalCluster cluster) throws IOException {
    connectTo(cluster);
  }

  void connectTo(LocalCluster target) throws IOException {
    cluster = target;
    GatewayClients gateways = GatewayClients.load(target.getDirectory().configFile());
    publicApi = gateways.createPublicClient().withRetryTimeout(TestCluster.TIMEOUT);
    bankApi = gateways.createBankClient().withRetryTimeout(TestCluster.TIMEOUT);
    Path identity =
        new CertificateOperations(target.getDirectory())
            .issueClientCertificate("approver", Role.FUNDING)
            .resolve(FileNames.TLS_IDENTITY);
    approverApi =
        new GatewayClients(
                gateways.bankId(),
                gateways.gateways(),
                gateways.publicTls(),
                gateways
                    .publicTls()
                    .withIdentity(
                        PemFiles.readPrivateKey(identity), PemFiles.readCertificate(identity)))
            .createBankClient()
            .withRetryTimeout(TestCluster.TIMEOUT);
  }

  ApiClient getPublicApi() {
    return publicApi;
  }

  /** A second person approves whatever needs it. */
  <R> R executeOnce(ApiCall<R> call) throws IOException {
    try {
      return bankApi.execute(call);
    } catch (ApiException e) {
      if (!e.hasCode(ErrorCode.APPROVAL_REQUIRED)) {
        throw e;
      }
      for (PendingApproval pending : readList("bank approvals list", PendingApproval[].class)) {
        approverApi.execute(
            BankCalls.decideApprovals(
                List.of(
                    new ApprovalDecision(pending.wallet(), pending.externalReference(), true))));
      }
      return bankApi.execute(call);
    }
  }

  <R> R executeRepeatable(ApiCall<R> call) throws IOException {
    R result = executeOnce(call);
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

  /** {@code callFactory} takes the time of the first answer, or null. */
  void amendWallet(Function<@Nullable Long, ApiCall<Transaction>> callFactory) throws IOException {
    appliedCalls.add(callFactory.apply(bankApi.execute(callFactory.apply(null)).timeMillis()));
  }

  void closeWallet(WalletId wallet) throws IOException {
    Transaction sweep =
        requireNonNull(
            executeOnce(BankCalls.closeWallet(wallet, new ClosureRequest("sweep", null))).sweep());
    appliedCalls.add(BankCalls.closeWallet(wallet, new ClosureRequest("sweep", sweep.amount())));
  }

  /** Returns each wallet's limit profile, and whether it is blocked from selling and closed. */
  List<List<?>> readSettings() throws IOException {
    List<List<?>> all = new ArrayList<>();
    for (WalletId wallet : wallets) {
      WalletSettings settings = bankApi.execute(BankCalls.getWalletSettings(wallet));
      all.add(
          List.of(
              settings.limitProfile(), settings.salesBlocked(), settings.closedAtMillis() != null));
    }
    return all;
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
