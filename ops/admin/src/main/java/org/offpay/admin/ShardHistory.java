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
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.offpay.cluster.config.ConfigCodec;
import org.offpay.io.DurableFiles;
import org.offpay.ledger.api.Limits;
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

  /** Exists from the saving of a count until the ids that were assigned before it are saved. */
  private static final String INCOMPLETE_FILE = "wallet-ids.incomplete";

  private static final long SCAN_TIMEOUT_MILLIS = 60_000;

  private record ShardCount(int shardCount) {}

  /** Returns 0 if no shard was ever added. */
  public int readShardCount() {
    Path file = offlineDirectory.resolve(COUNT_FILE);
    return Files.exists(file) ? ConfigCodec.read(file, ShardCount.class).shardCount() : 0;
  }

  public boolean isComplete() {
    return !Files.exists(offlineDirectory.resolve(INCOMPLETE_FILE));
  }

  public void forEachWalletId(Consumer<WalletId> action) throws IOException {
    Path file = offlineDirectory.resolve(IDS_FILE);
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
    for (String name : List.of(COUNT_FILE, IDS_FILE)) {
      if (Files.exists(offlineDirectory.resolve(name))) {
        DurableFiles.write(
            targetDirectory.resolve(name), Files.readAllBytes(offlineDirectory.resolve(name)));
      }
    }
  }

  /** Saves the wallets' ids first, because a restore that has only the count would change them. */
  void saveShardCount(int shardCount, LedgerClient ledger) throws IOException {
    saveWalletIds(ledger);
    DurableFiles.write(offlineDirectory.resolve(INCOMPLETE_FILE), new byte[0]);
    ConfigCodec.write(offlineDirectory.resolve(COUNT_FILE), new ShardCount(shardCount));
  }

  /** Saves the id of every wallet in a new snapshot. */
  void saveWalletIds(LedgerClient ledger) throws IOException {
    LedgerSnapshot snapshot = ledger.getSnapshots().takeSnapshot().join();
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    try (DataOutputStream output =
        new DataOutputStream(new BufferedOutputStream(new GZIPOutputStream(content)))) {
      for (int shard = 0; shard < snapshot.shards().size(); shard++) {
        writeWalletIds(ledger, snapshot.epoch(), shard, output);
      }
    }
    DurableFiles.write(offlineDirectory.resolve(IDS_FILE), content.toByteArray());
    Files.deleteIfExists(offlineDirectory.resolve(INCOMPLETE_FILE));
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
