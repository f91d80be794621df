package org.offpay.node;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.offpay.ledger.Ledger;
import org.offpay.ledger.LogEntry;
import org.offpay.ledger.api.Reply;
import org.offpay.ledger.api.ShardCodec;
import org.offpay.ledger.api.command.Command;
import org.offpay.ledger.api.command.RegisterWallet;
import org.offpay.ledger.store.Archive;
import org.offpay.node.warmup.SyntheticPayer;
import org.offpay.protocol.WalletId;
import org.offpay.storage.ShardStore;
import org.offpay.storage.StoreLimits;
import org.offpay.storage.engine.DatabaseEnvironment;
import org.offpay.storage.engine.Directories;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Times one replica's ledger over each storage design, without Raft or a network. Arguments: a
 * {@link Design} and an empty directory.
 */
public final class StorageDesignBenchmark {
  private static final int PAYER_COUNT = 133_000;
  private static final int PAYEE_COUNT = 5_000;
  private static final int SERIAL_COUNT = 200;
  private static final int ENTRY_PAYMENTS = 2_000;
  private static final int ENTRIES_PER_SNAPSHOT = 560;
  private static final int TIMED_SNAPSHOTS = 8;

  enum Design {
    /** No storage: the cost of the ledger and of this driver. */
    NONE,
    /** A RocksDB put each for the record, the serial, the posting and the allowance's usage. */
    FOUR_PUTS,
    /** The usage stays in memory until a snapshot. */
    THREE_PUTS,
    /** The same three rows, in one write batch per log entry. */
    WRITE_BATCH,
    /** Records in segment files; the two index rows in one write batch per log entry. */
    SEGMENTS,
    /** Records in segment files; indexes in primitive arrays, ingested as sorted files. */
    GENERATIONS
  }

  private final Design design;
  private final Path directory;
  private final ShardStore store;
  private final RocksDB database;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();
  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] payers = new long[PAYER_COUNT];
  private final int[] paymentCounts = new int[PAYER_COUNT];
  private final Ledger ledger;

  private StorageDesignBenchmark(Design design, Path directory, DatabaseEnvironment environment)
      throws IOException, RocksDBException {
    this.design = design;
    this.directory = directory;
    store = ShardStore.createEmpty(environment, StoreLimits.DEFAULT, directory.resolve("store"));
    Options options =
        new Options()
            .setCreateIfMissing(true)
            .setCompressionType(CompressionType.NO_COMPRESSION)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setLevel0FileNumCompactionTrigger(8)
            .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(new BloomFilter(10)));
    database = RocksDB.open(options, directory.resolve("plain").toString());
    ledger =
        Ledger.open(
            0,
            1,
            store.getRows(),
            design == Design.GENERATIONS ? store.getArchive() : new PerPaymentArchive());
  }

  public static void main(String[] arguments) throws IOException, RocksDBException {
    Path directory = Path.of(arguments[1]);
    try (DatabaseEnvironment environment = new DatabaseEnvironment()) {
      new StorageDesignBenchmark(Design.valueOf(arguments[0]), directory, environment)
          .runBenchmark();
    } finally {
      Directories.deleteRecursively(directory);
    }
  }

  private void runBenchmark() throws IOException, RocksDBException {
    for (int index = 0; index < PAYER_COUNT; index++) {
      Reply reply = applyCommand(SyntheticPayer.createRegistration("payer-" + index, 0));
      SyntheticPayer payer =
          new SyntheticPayer(((RegisterWallet.Result) ((Reply.Success) reply).result()).wallet());
      applyCommand(payer.createDeposit());
      applyCommand(payer.createAllowanceRequest(SERIAL_COUNT, 1_000, 0));
      payers[index] = payer.wallet().value();
    }
    settleUntilSnapshot().join();
    long startNanos = System.nanoTime();
    long startCpuNanos = getCpuNanos();
    long startBytes = readWrittenBytes();
    long startCount = ledger.getState().paymentCount();
    List<CompletableFuture<Void>> snapshots = new ArrayList<>();
    while (snapshots.size() < TIMED_SNAPSHOTS) {
      snapshots.add(settleUntilSnapshot());
    }
    snapshots.forEach(CompletableFuture::join);
    double paymentCount = (double) (ledger.getState().paymentCount() - startCount);
    System.out.printf(
        "%s: %.0f payments, %.0f/s, %.2f us of CPU and %.0f bytes written each%n",
        design,
        paymentCount,
        paymentCount * 1e9 / (double) (System.nanoTime() - startNanos),
        (getCpuNanos() - startCpuNanos) / 1e3 / paymentCount,
        (readWrittenBytes() - startBytes) / paymentCount);
    store.close();
    database.close();
  }

  private CompletableFuture<Void> settleUntilSnapshot() throws IOException, RocksDBException {
    for (int entryIndex = 0; entryIndex < ENTRIES_PER_SNAPSHOT; entryIndex++) {
      ByteBuffer entry = LogEntry.allocate(1, false, List.of(), ENTRY_PAYMENTS);
      while (entry.hasRemaining()) {
        appendPayment(entry);
      }
      ledger.apply(entry.flip());
      database.write(writeOptions, batch);
      batch.clear();
    }
    database.flush(new FlushOptions().setWaitForFlush(false));
    Path snapshot = Files.createTempDirectory(directory, "snapshot");
    return design == Design.NONE || design == Design.FOUR_PUTS
        ? store.saveSnapshot(snapshot)
        : ledger.flush(() -> store.saveSnapshot(snapshot));
  }

  /** Payers follow Zipf 0.5; one payee gets 35%, and the others follow Zipf 1. */
  private void appendPayment(ByteBuffer entry) {
    double uniform = random.nextDouble();
    int payer = (int) (uniform * uniform * PAYER_COUNT);
    int payee = random.nextDouble() < 0.35 ? 0 : (int) Math.pow(PAYEE_COUNT, random.nextDouble());
    if (paymentCounts[payer] < SERIAL_COUNT) {
      int shuffledSerial = paymentCounts[payer]++ * 77 % SERIAL_COUNT;
      new SyntheticPayer(new WalletId(payers[payer]))
          .appendPayment(entry, shuffledSerial, new WalletId(payers[payee]));
    }
  }

  private Reply applyCommand(Command<?> command) {
    return ledger
        .apply(LogEntry.allocate(1, false, List.of(ShardCodec.encodeRequest(command)), 0).flip())
        .replies()
        .get(0);
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long readWrittenBytes() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""));
  }

  /** The write side of the designs that have one RocksDB row per payment and table. */
  private final class PerPaymentArchive implements Archive {
    private long endPosition;

    @Override
    public long append(byte[] record) {
      if (design == Design.SEGMENTS) {
        return store.getArchive().append(record);
      }
      writeRow(0, 0, endPosition, record);
      return endPosition++;
    }

    @Override
    public void indexSerial(long payer, long serial, long position) {
      writeRow(1, payer, serial, ByteBuffer.allocate(Long.BYTES).putLong(position).array());
      if (design == Design.FOUR_PUTS) {
        writeRow(2, payer, 0, new byte[41]);
      }
    }

    @Override
    public void indexWallet(long wallet, long position) {
      writeRow(3, wallet, position, new byte[0]);
    }

    private void writeRow(int table, long wallet, long number, byte[] value) {
      byte[] key =
          ByteBuffer.allocate(17).put((byte) table).putLong(wallet).putLong(number).array();
      try {
        switch (design) {
          case FOUR_PUTS, THREE_PUTS -> database.put(writeOptions, key, value);
          case WRITE_BATCH, SEGMENTS -> batch.put(key, value);
          default -> {}
        }
      } catch (RocksDBException e) {
        throw new IllegalStateException(e);
      }
    }

    @Override
    public void truncateBefore(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public byte[] read(long position) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long findSerial(long payer, long serial) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] listSerials(long payer, long fromSerial, long toSerial) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long[] listPostings(long wallet, long fromPosition, int limit) {
      throw new UnsupportedOperationException();
    }
  }
}
