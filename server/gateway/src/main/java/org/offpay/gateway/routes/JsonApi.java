package org.offpay.gateway.routes;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.offpay.banking.BankContext;
import org.offpay.banking.BankOperations;
import org.offpay.cluster.tls.TlsCredentials;
import org.offpay.crypto.keyring.OnlineKeys;
import org.offpay.gateway.http.Route;
import org.offpay.gateway.packets.RequestVerifier;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.protocol.crypto.CryptoProvider;

/** The JSON APIs of one gateway. Thread-safe. */
public final class JsonApi implements AutoCloseable {
  private static final int MAX_WORKER_COUNT = 16;

  // The byte budget bounds this pool's queue.
  private final ExecutorService workers =
      Executors.newFixedThreadPool(
          Math.min(Runtime.getRuntime().availableProcessors(), MAX_WORKER_COUNT),
          new DefaultThreadFactory("json-api", true));
  private final RouteTable publicRoutes;
  private final RouteTable bankRoutes;
  private final BankOperations operations;

  public JsonApi(
      LedgerClient ledger,
      Supplier<OnlineKeys> keys,
      CryptoProvider crypto,
      RequestVerifier verifier,
      TlsCredentials tls) {

    operations = BankOperations.create(new BankContext(ledger, keys, crypto, workers));
    RevocationGuard guard = new RevocationGuard(operations);
    // A wallet's request costs less than its handshake, so it is not worth waking a worker.
    publicRoutes = new RouteTable(eventLoop -> eventLoop, tls, guard::checkCaller);
    bankRoutes = new RouteTable(eventLoop -> workers, tls, guard::checkCaller);
    PublicRoutes.addRoutes(publicRoutes, operations, verifier);
    BankRoutes.addRoutes(bankRoutes, operations);
    publicRoutes.addDocumentRoute(workers);
    bankRoutes.addDocumentRoute(workers);
  }

  public void registerMetrics(MeterRegistry registry) {
    operations.audits().registerGauges(registry);
  }

  public BankOperations getOperations() {
    return operations;
  }

  /** Returns the routes of the listener for phones. */
  public List<Route> listPublicRoutes() {
    return publicRoutes.listRoutes();
  }

  /** Returns the routes of the listener that requires a client certificate. */
  public List<Route> listBankRoutes() {
    return bankRoutes.listRoutes();
  }

  @Override
  public void close() {
    workers.shutdown();
  }
}
