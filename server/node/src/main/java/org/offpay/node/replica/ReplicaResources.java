package org.offpay.node.replica;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.offpay.storage.engine.DatabaseEnvironment;

/** The threads and caches that a node's replicas share. Close it after them. */
public final class ReplicaResources implements AutoCloseable {
  final DatabaseEnvironment databaseEnvironment = new DatabaseEnvironment();

  // Separate pools, so that neither cold copies nor an audit can delay a balance read. Each
  // replica's admission limits bound their queues.
  final ExecutorService copyExecutor = createPool("copy-lookup", 4);
  final ExecutorService queryExecutor = createPool("query", 2);
  final ExecutorService scanExecutor = createPool("scan", 4);
  final ExecutorService auditExecutor = createPool("audit", 2);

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
