package org.offpay.admin.backup.restore;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.crypto.keyring.KeyRing;
import org.offpay.crypto.keyring.KeyRingDocument;
import org.offpay.crypto.keyring.OfflineRing;
import org.offpay.io.DurableFiles;
import org.offpay.io.UserState;
import org.offpay.protocol.BankId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A copy of what restores have recorded in the offline directory. With it, a restore that gets an
 * outdated offline directory reuses no key id, serial or feed position.
 */
final class RestoreRecords {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreRecords.class);

  private final Path directory;

  private RestoreRecords(Path directory) {
    this.directory = directory;
  }

  /** Returns the copy that the restores of {@code backup} share. */
  static RestoreRecords ofBackup(BackupDirectory backup) {
    return new RestoreRecords(backup.path().resolve("restore-records"));
  }

  /** Returns the copy that this user's restores share, of any backup of the bank. */
  static RestoreRecords ofUser(BankId bankId) {
    return new RestoreRecords(UserState.getDirectory().resolve("restores/" + bankId));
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

  /** A backup on a read-only medium can still be restored, also by a user without a home. */
  void copyFrom(Path offlineDirectory) {
    try {
      DurableFiles.createDirectories(directory);
      OfflineRing.saveRing(directory, OfflineRing.findRing(offlineDirectory).orElseThrow());
      RestoreHistory.readFrom(offlineDirectory).writeTo(directory);
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot record this restore in {}, so another one needs the latest {}: {}",
          directory,
          offlineDirectory,
          e.toString());
    }
  }
}
