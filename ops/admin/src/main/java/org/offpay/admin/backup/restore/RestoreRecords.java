package org.offpay.admin.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.OfflineRing;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A backup's copy of what its restores have recorded in the offline directory. With it, a restore
 * that gets an outdated offline directory reuses no key id, serial or feed position.
 */
final class RestoreRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreRecords.class);

  private final Path directory;

  RestoreRecords(BackupDirectory backup) {
    directory = backup.path().resolve("restore-records");
  }

  RestoreHistory readHistory() {
    return RestoreHistory.readFrom(directory);
  }

  Optional<KeyRing> findRing() {
    return OfflineRing.findRing(directory).map(KeyRingDocument::decodeRing);
  }

  /** Throws if a restore could not read them. */
  void verifyFiles() {
    readHistory();
    findRing();
  }

  /** A backup on a read-only medium can still be restored. */
  void copyFrom(Path offlineDirectory) {
    try {
      DurableFiles.createDirectories(directory);
      OfflineRing.saveRing(directory, OfflineRing.findRing(offlineDirectory).orElseThrow());
      RestoreHistory.readFrom(offlineDirectory).writeTo(directory);
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot write {}, so only {} records this restore, and another one needs it: {}",
          directory,
          offlineDirectory,
          e.toString());
    }
  }
}
