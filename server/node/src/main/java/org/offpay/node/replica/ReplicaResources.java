package org.offpay.node.replica;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.ledger.LedgerMemory;
import org.offpay.ledger.TableMemory;
import org.offpay.storage.engine.DatabaseEnvironment;

/** The threads and caches that a node's replicas share. Close it after them. */
public final class ReplicaResources implements AutoCloseable {
  final DatabaseEnvironment databaseEnvironment;
  final LedgerMemory ledgerMemory;
  final AllowanceLimit allowanceLimit;

  // Separate pools, so that neither cold copies nor an audit can delay a balance read. Each
  // replica's admission limits bound their queues.
  final ExecutorService copyExecutor = createPool("copy-lookup", 4);
  final ExecutorService queryExecutor = createPool("query", 2);
  final ExecutorService scanExecutor = createPool("scan", 4);
  final ExecutorService auditExecutor = createPool("audit", 2);

  public ReplicaResources(MemoryBudget budget) {
    databaseEnvironment = new DatabaseEnvironment(budget.blockCacheBytes());
    ledgerMemory = new LedgerMemory(budget.allowanceBytes(), budget.accountBytes());
    allowanceLimit = new AllowanceLimit(ledgerMemory.allowances());
  }

  public AllowanceLimit getAllowanceLimit() {
    return allowanceLimit;
  }

  public void registerMetrics(MeterRegistry registry) {
    registerGauges(registry, "allowances", ledgerMemory.allowances());
    registerGauges(registry, "accounts", ledgerMemory.accounts());
    allowanceLimit.registerMetrics(registry);
  }

  private static void registerGauges(MeterRegistry registry, String table, TableMemory memory) {
    Gauge.builder("offpay.node.table.used.bytes", memory::getUsedBytes)
        .description("Memory that the replicas' tables take outside the heap")
        .tag("table", table)
        .register(registry);
    Gauge.builder("offpay.node.table.limit.bytes", memory::getLimitBytes)
        .description("Memory that the replicas' tables may take outside the heap")
        .tag("table", table)
        .register(registry);
  }

  public DatabaseEnvironment getDatabaseEnvironment() {
    return databaseEnvironment;
  }

  private static ExecutorService createPool(String threadName, int threadCount) {
    return Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory(threadName, true));
  }

  @Override
  public void close() {
    List.of(copyExecutor, queryExecutor, scanExecutor, auditExecutor)
        .forEach(ExecutorService::shutdown);
    databaseEnvironment.close();
  }
}
