package org.offpay.node.replica;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.ledger.LedgerMemory;
import org.offpay.ledger.TableMemory;
import org.offpay.node.proposal.EntryPacer;
import org.offpay.storage.engine.DatabaseEnvironment;

/** The threads and caches that a node's replicas share. Close it after them. */
public final class ReplicaResources implements AutoCloseable {
  final DatabaseEnvironment databaseEnvironment;
  final LedgerMemory ledgerMemory;
  final AllowanceLimit allowanceLimit;
  final EntryPacer entryPacer = new EntryPacer(System.nanoTime());

  // Separate pools, so that neither cold copies nor an audit can delay a balance read. Each
  // replica's admission limits bound their queues.
  final ExecutorService copyExecutor;
  final ExecutorService queryExecutor;
  final ExecutorService scanExecutor;
  final ExecutorService auditExecutor;

  public ReplicaResources(MemoryBudget budget) {
    databaseEnvironment = new DatabaseEnvironment(budget.blockCacheBytes());
    ledgerMemory = new LedgerMemory(budget.allowanceBytes(), budget.accountBytes());
    allowanceLimit = new AllowanceLimit(ledgerMemory.allowances());
    copyExecutor = createPool("copy-lookup", 4);
    queryExecutor = createPool("query", 2);
    scanExecutor = createPool("scan", 4);
    auditExecutor = createPool("audit", 2);
  }

  private ReplicaResources(ReplicaResources shared, LedgerMemory ledgerMemory) {
    databaseEnvironment = shared.databaseEnvironment;
    this.ledgerMemory = ledgerMemory;
    allowanceLimit = new AllowanceLimit(ledgerMemory.allowances());
    copyExecutor = shared.copyExecutor;
    queryExecutor = shared.queryExecutor;
    scanExecutor = shared.scanExecutor;
    auditExecutor = shared.auditExecutor;
  }

  /**
   * Returns a view for a small throwaway shard, whose tables are outside the node's limits. Do not
   * close the view.
   */
  public ReplicaResources withSeparateTables() {
    return new ReplicaResources(this, new LedgerMemory(Long.MAX_VALUE, Long.MAX_VALUE));
  }

  public Executor getScanExecutor() {
    return scanExecutor;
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
