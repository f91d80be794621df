package org.offpay.admin;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.api.Limits;
import org.offpay.ledger.api.query.ListExcludedWalletIds;
import org.offpay.ledger.api.query.ReadSnapshotRows;
import org.offpay.ledgerclient.LedgerClient;
import org.offpay.ledgerclient.LedgerSnapshot;
import org.offpay.protocol.WalletId;

/**
 * What {@code add-shards} records in the offline directory for a restore from an older backup. A
 * wallet's id follows from its external reference and the shard count at its registration. So the
 * latest count, and the ids assigned under earlier counts, reproduce the id of every lost wallet.
 */
public record ShardHistory(Path offlineDirectory) {
  private static final String COUNT_FILE = "shards.json";

  /** Big-endian ids. The format has a checksum and marks its end. */
  private static final String IDS_FILE = "wallet-ids.gz";

  /** The ids that registrations skip, in the same format. */
  private static final String EXCLUDED_IDS_FILE = "excluded-wallet-ids.gz";

  /** Exists while ids may have been assigned under an earlier count since they were last saved. */
  private static final String INCOMPLETE_FILE = "wallet-ids.incomplete";

  private static final long SCAN_TIMEOUT_MILLIS = 60_000;

  private record ShardCount(int shardCount) {}

  /** Only a backup whose serial floor is at most {@code maxSerialFloor} can lack those ids. */
  private record MissingIds(long maxSerialFloor) {}

  private interface IdWriter {
    void writeIds(DataOutputStream output) throws IOException;
  }

  /** Returns 0 if no shard was ever added. */
  public int readShardCount() {
    Path file = offlineDirectory.resolve(COUNT_FILE);
    return Files.exists(file) ? ConfigCodec.read(file, ShardCount.class).shardCount() : 0;
  }

  /** Returns whether the files determine every id that a backup with {@code serialFloor} lacks. */
  public boolean isComplete(long serialFloor) {
    Path file = offlineDirectory.resolve(INCOMPLETE_FILE);
    return !Files.exists(file)
        || serialFloor > ConfigCodec.read(file, MissingIds.class).maxSerialFloor();
  }

  public void forEachWalletId(Consumer<WalletId> action) throws IOException {
    readIds(offlineDirectory.resolve(IDS_FILE), action);
  }

  public void forEachExcludedId(Consumer<WalletId> action) throws IOException {
    readIds(offlineDirectory.resolve(EXCLUDED_IDS_FILE), action);
  }

  private static void readIds(Path file, Consumer<WalletId> action) throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    try (InputStream compressed = Files.newInputStream(file);
        InputStream input = new BufferedInputStream(new GZIPInputStream(compressed))) {
      for (byte[] id = input.readNBytes(Long.BYTES);
          id.length > 0;
          id = input.readNBytes(Long.BYTES)) {
        action.accept(new WalletId(ByteBuffer.wrap(id).getLong()));
      }
    } catch (IOException | IndexOutOfBoundsException e) {
      throw new IOException("cannot read " + file, e);
    }
  }

  public void copyTo(Path targetDirectory) throws IOException {
    for (String name : List.of(COUNT_FILE, IDS_FILE, EXCLUDED_IDS_FILE, INCOMPLETE_FILE)) {
      if (Files.exists(offlineDirectory.resolve(name))) {
        DurableFiles.write(
            targetDirectory.resolve(name), Files.readAllBytes(offlineDirectory.resolve(name)));
      }
    }
  }

  /** Saves the wallets' ids first, because a restore that has only the count would change them. */
  void saveShardCount(int shardCount, long serialFloor, LedgerClient ledger) throws IOException {
    saveWalletIds(ledger);
    markIncomplete(serialFloor);
    ConfigCodec.write(offlineDirectory.resolve(COUNT_FILE), new ShardCount(shardCount));
  }

  void markIncomplete(long maxSerialFloor) throws IOException {
    ConfigCodec.write(offlineDirectory.resolve(INCOMPLETE_FILE), new MissingIds(maxSerialFloor));
  }

  void markComplete() throws IOException {
    Files.deleteIfExists(offlineDirectory.resolve(INCOMPLETE_FILE));
  }

  /**
   * Saves the excluded ids, and then the id of every wallet in a new snapshot. In this order, an id
   * that was assigned just before its exclusion is never saved as only excluded.
   */
  void saveWalletIds(LedgerClient ledger) throws IOException {
    List<WalletId> excludedIds = listExcludedIds(ledger);
    LedgerSnapshot snapshot = ledger.getSnapshots().takeSnapshot().join();
    writeFile(
        IDS_FILE,
        output -> {
          for (int shard = 0; shard < snapshot.shards().size(); shard++) {
            writeWalletIds(ledger, snapshot.epoch(), shard, output);
          }
        });
    writeFile(
        EXCLUDED_IDS_FILE,
        output -> {
          for (WalletId wallet : excludedIds) {
            output.writeLong(wallet.value());
          }
        });
  }

  private void writeFile(String name, IdWriter writer) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(content)))) {
      writer.writeIds(output);
    }
    DurableFiles.write(offlineDirectory.resolve(name), content.toByteArray());
  }

  private static List<WalletId> listExcludedIds(LedgerClient ledger) {
    List<WalletId> ids = new ArrayList<>();
    for (int shard = 0; shard < ledger.getTopology().foundingShardCount(); shard++) {
      List<WalletId> page = List.of();
      do {
        WalletId fromWallet =
            new WalletId(page.isEmpty() ? 0 : page.get(page.size() - 1).value() + 1);
        page =
            ledger
                .callShard(
                    shard,
                    new ListExcludedWalletIds(fromWallet, Limits.MAX_PAGE_SIZE),
                    SCAN_TIMEOUT_MILLIS)
                .join()
                .wallets();
        ids.addAll(page);
      } while (page.size() == Limits.MAX_PAGE_SIZE);
    }
    return ids;
  }

  private static void writeWalletIds(
      LedgerClient ledger, long epoch, int shard, DataOutputStream output) throws IOException {
    WalletId fromWallet = WalletId.of(shard, 0);
    List<ReadSnapshotRows.Row> rows;
    do {
      ReadSnapshotRows query = new ReadSnapshotRows(epoch, fromWallet, Limits.MAX_PAGE_SIZE);
      rows = ledger.callShard(shard, query, SCAN_TIMEOUT_MILLIS).join().rows();
      for (ReadSnapshotRows.Row row : rows) {
        output.writeLong(row.wallet().value());
        fromWallet = new WalletId(row.wallet().value() + 1);
      }
    } while (rows.size() == Limits.MAX_PAGE_SIZE);
  }
}
