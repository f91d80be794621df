package org.offpay.simulator;

import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.offpay.admin.GatewayClients;
import org.offpay.client.ApiClient;
import org.offpay.client.ClientTls;
import org.offpay.simulator.concurrent.TaskPool;

/** The clients of a partition, and the threads that block on them. */
final class BankClientPool implements AutoCloseable {
  private static final int THREADS_PER_CORE = 16;

  /** A client stays with one gateway, so several spread the load. */
  private static final int CLIENTS_PER_CORE = 2;

  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(10);

  private final GatewayClients gateways;
  private final TaskPool pool;
  private final List<ApiClient> bankApis;
  private final List<ApiClient> publicApis;

  BankClientPool(GatewayClients gateways) {
    this.gateways = gateways;
    int coreCount = Runtime.getRuntime().availableProcessors();
    pool = new TaskPool("bank-call", THREADS_PER_CORE * coreCount);
    bankApis =
        Stream.generate(() -> gateways.createBankClient().withRetryTimeout(RETRY_TIMEOUT))
            .limit(coreCount)
            .toList();
    publicApis =
        Stream.generate(() -> gateways.createPublicClient().withResponseTimeout(RESPONSE_TIMEOUT))
            .limit((long) CLIENTS_PER_CORE * coreCount)
            .toList();
  }

  TaskPool getPool() {
    return pool;
  }

  ApiClient getBankApi() {
    return bankApis.get(ThreadLocalRandom.current().nextInt(bankApis.size()));
  }

  /** Returns a client that retries, for the calls without which the run cannot continue. */
  ApiClient getWalletApi(int phone) {
    return getPublicApi(phone).withRetryTimeout(RETRY_TIMEOUT);
  }

  /** Returns a client that tries each gateway once. */
  ApiClient getPublicApi(int phone) {
    return publicApis.get(phone % publicApis.size());
  }

  /**
   * As {@link #getPublicApi}, but the client shares no connection, TLS session or choice of gateway
   * with another. The caller closes it.
   */
  ApiClient createPhoneClient() {
    return new ApiClient(gateways.listPublicUris(), createPhoneTls())
        .withResponseTimeout(RESPONSE_TIMEOUT);
  }

  @Override
  public void close() {
    pool.close();
    bankApis.forEach(ApiClient::close);
    publicApis.forEach(ApiClient::close);
  }

  private ClientTls createPhoneTls() {
    X509TrustManager trustManager = gateways.publicTls().trustManager();
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trustManager}, null);
      return new ClientTls(context, trustManager);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create a TLS context", e);
    }
  }
}
