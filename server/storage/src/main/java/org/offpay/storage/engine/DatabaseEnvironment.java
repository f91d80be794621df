package org.offpay.storage.engine;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;

/** The RocksDB options and the block cache that all stores of a node share. Close it after them. */
public final class DatabaseEnvironment implements AutoCloseable {
  private static final long DEFAULT_BLOCK_CACHE_BYTES = 256L << 20;
  private static final int BLOOM_BITS_PER_KEY = 10;
  private static final int ROW_PARTITION_BYTES = 32 << 10;

  /** A shard of the cache must hold the unpartitioned filters of earlier releases. */
  private static final long MIN_CACHE_SHARD_BYTES = 64L << 20;

  /**
   * Merges sorted runs of similar size as soon as there are four. By default they would wait for a
   * limit on all runs, and so a bulk import would leave its compactions to the next storm.
   */
  private static final int MIN_MERGE_WIDTH = 4;

  /**
   * Compares each run with the previous one. The default compares it with their sum, so that the
   * first small write of a storm can start a cascade that rewrites all rows.
   */
  private static final String STOP_STYLE = "kCompactionStopStyleSimilarSize";

  private static final int SIZE_TOLERANCE_PERCENT = 60;
  private static final int MAX_SORTED_RUNS = 16;

  static {
    RocksDB.loadLibrary();
  }

  private final ReadWatchdog readWatchdog = new ReadWatchdog(System::nanoTime);
  private final LRUCache blockCache;
  private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
  private final DBOptions databaseOptions =
      new DBOptions()
          .setCreateIfMissing(true)
          .setCreateMissingColumnFamilies(true)
          .setMaxOpenFiles(512)
          // One for flushes and two for compactions, so that small merges pass a large one.
          .setMaxBackgroundJobs(3)
          // Every checkpoint copies the manifest.
          .setMaxManifestFileSize(1 << 20)
          .setBytesPerSync(4 << 20)
          .setStatsDumpPeriodSec(0)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setMaxLogFileSize(1 << 20)
          .setKeepLogFileNum(2);
  private final Map<ColumnFamily, ColumnFamilyOptions> tableOptions =
      new EnumMap<>(ColumnFamily.class);

  public DatabaseEnvironment() {
    this(DEFAULT_BLOCK_CACHE_BYTES);
  }

  public DatabaseEnvironment(long blockCacheBytes) {
    long shardCount = Math.max(1, blockCacheBytes / MIN_CACHE_SHARD_BYTES);
    blockCache =
        new LRUCache(blockCacheBytes, Long.numberOfTrailingZeros(Long.highestOneBit(shardCount)));
    for (ColumnFamily table : ColumnFamily.values()) {
      tableOptions.put(table, createTableOptions(table));
    }
  }

  DBOptions getDatabaseOptions() {
    return databaseOptions;
  }

  ColumnFamilyOptions getTableOptions(ColumnFamily table) {
    return requireNonNull(tableOptions.get(table));
  }

  private ColumnFamilyOptions createTableOptions(ColumnFamily table) {
    BlockBasedTableConfig format = new BlockBasedTableConfig().setBlockCache(blockCache);
    if (table != ColumnFamily.POSTINGS) {
      format.setFilterPolicy(bloomFilter);
    }
    // Filters and indexes grow with the data, so they are paged through the cache.
    format
        .setCacheIndexAndFilterBlocks(true)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true);
    if (table == ColumnFamily.ROWS) {
      // A deposit or a registration looks up absent keys in every sorted run.
      format.setMetadataBlockSize(ROW_PARTITION_BYTES);
    }
    // The Java API has no setter for max_read_amp.
    Properties properties = new Properties();
    properties.setProperty(
        "compaction_options_universal",
        "{min_merge_width=%s;size_ratio=%s;max_read_amp=%s;stop_style=%s}"
            .formatted(MIN_MERGE_WIDTH, SIZE_TOLERANCE_PERCENT, MAX_SORTED_RUNS, STOP_STYLE));
    // Otherwise the blocks of compacted files stay in the cache until it is full.
    properties.setProperty("uncache_aggressiveness", Integer.toString(Integer.MAX_VALUE));
    return ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties)
        .setTableFormatConfig(format)
        // Tiered compaction rewrites a row fewer times than leveled compaction.
        .setCompactionStyle(CompactionStyle.UNIVERSAL)
        .setLevel0FileNumCompactionTrigger(MIN_MERGE_WIDTH)
        // By default, universal compaction rewrites every file after 30 days, at full speed. That
        // gains nothing without a compaction filter, and the scrubber verifies old files.
        .setPeriodicCompactionSeconds(0)
        .setTtl(0)
        // A checkpoint waits while RocksDB would stall writes, and the apply thread waits behind
        // it. Merging the largest runs takes minutes, so a backlog must only slow reads.
        .setLevel0SlowdownWritesTrigger(Integer.MAX_VALUE)
        .setLevel0StopWritesTrigger(Integer.MAX_VALUE)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0)
        .setCompressionType(
            table == ColumnFamily.ROWS
                ? CompressionType.LZ4_COMPRESSION
                : CompressionType.NO_COMPRESSION);
  }

  /** It spans all stores, because one store's reads can block the threads that serve the others. */
  public ReadWatchdog getReadWatchdog() {
    return readWatchdog;
  }

  @Override
  public void close() {
    tableOptions.values().forEach(ColumnFamilyOptions::close);
    databaseOptions.close();
    bloomFilter.close();
    blockCache.close();
  }
}
