package org.offpay.storage.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.FileIo;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks a checkpoint of a {@link Database} against RocksDB's own checksums, without changing it.
 */
public final class CheckpointVerifier {
  /** With no limit, RocksDB would open every table file at once. */
  private static final int MAX_OPEN_FILES = 20;

  static {
    RocksDB.loadLibrary();
  }

  private CheckpointVerifier() {}

  public static boolean isTableFile(String fileName) {
    return fileName.endsWith(".sst");
  }

  /** Reads every block of {@code file}. */
  public static void verifyTableFile(Path file) throws CorruptStorageException {
    // Only a reader with a filter policy reads the partitions of a filter, as it opens the file.
    try (BloomFilter filter = new BloomFilter();
        Options options =
            new Options()
                .setTableFormatConfig(new BlockBasedTableConfig().setFilterPolicy(filter));
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw new CorruptStorageException(file, String.valueOf(e.getMessage()));
    }
  }

  /** Checks that the manifest in {@code directory} is intact and lists exactly its table files. */
  public static void verifyManifest(Path directory) throws IOException {
    Set<String> listedNames = readTableFileNames(directory);
    Set<String> presentNames = new TreeSet<>();
    FileIo.listDirectory(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(CheckpointVerifier::isTableFile)
        .forEach(presentNames::add);
    // RocksDB takes a damaged record length for a torn write, and silently opens an older state.
    if (!listedNames.equals(presentNames)) {
      throw new CorruptStorageException(
          directory, "its manifest lists " + listedNames + ", but it holds " + presentNames);
    }
  }

  private static Set<String> readTableFileNames(Path directory) throws CorruptStorageException {
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try (DBOptions options =
            new DBOptions()
                .setMaxOpenFiles(MAX_OPEN_FILES)
                .setMaxFileOpeningThreads(1)
                .setSkipStatsUpdateOnDbOpen(true);
        ColumnFamilyOptions tableOptions =
            new ColumnFamilyOptions().setCompactionStyle(CompactionStyle.UNIVERSAL);
        RocksDB database =
            RocksDB.openReadOnly(
                options,
                directory.toString(),
                ColumnFamily.listDescriptors(table -> tableOptions),
                handles)) {
      Set<String> names = new TreeSet<>();
      database
          .getLiveFilesMetaData()
          .forEach(file -> names.add(Path.of(file.fileName()).getFileName().toString()));
      handles.forEach(ColumnFamilyHandle::close);
      return names;
    } catch (RocksDBException e) {
      throw new CorruptStorageException(directory, String.valueOf(e.getMessage()));
    }
  }
}
