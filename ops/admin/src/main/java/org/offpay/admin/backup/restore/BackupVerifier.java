package org.offpay.admin.backup.restore;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.offpay.admin.backup.BackupDirectory;
import org.offpay.admin.backup.BaseBackup;
import org.offpay.admin.backup.PacketCopyFile;
import org.offpay.admin.backup.log.SavedLogReader;
import org.offpay.ledgerclient.admin.PacketCopyExport;
import org.offpay.ledgerclient.admin.PacketCopyListing;

/** Checks a backup without keys and without a cluster. A follower may be writing to it. */
public final class BackupVerifier {
  private BackupVerifier() {}

  /**
   * Reads every base and saved entry, and replays the latest base as a restore would.
   *
   * @param workDirectory holds a temporary copy of the ledger
   */
  @SuppressWarnings("try")
  public static BackupContent verifyBackup(BackupDirectory backup, Path workDirectory)
      throws IOException {
    try (Closeable unused = backup.lockForReading()) {
      return verifyLockedBackup(backup, workDirectory);
    }
  }

  private static BackupContent verifyLockedBackup(BackupDirectory backup, Path workDirectory)
      throws IOException {
    BaseBackup latest = selectBase(backup, Long.MAX_VALUE);
    for (BaseBackup base : backup.listBases()) {
      base.verifyFiles();
      if (!base.directory().equals(latest.directory())) {
        readLogs(backup, requireNonNull(base.position()));
      }
    }
    try (ReplayedCluster cluster = new ReplayedCluster(latest, workDirectory)) {
      BackupContent content = cluster.replayLogs(backup, Long.MAX_VALUE);
      cluster.decodeRings(backup);
      RestoreRecords.ofBackup(backup).verifyFiles();
      verifyPacketCopies(new PacketCopyExport(backup.getPacketCopyDirectory()));
      return content;
    }
  }

  private static void verifyPacketCopies(PacketCopyExport saved) throws IOException {
    for (PacketCopyListing.Entry entry : saved.listFiles().files()) {
      PacketCopyFile file = PacketCopyFile.readFrom(saved.directory().resolve(entry.name()));
      if (!file.isIntact() || !file.hasIntactRecords()) {
        throw new IOException(
            saved.directory().resolve(entry.name())
                + " is damaged, so a restore would lack pending payments: delete it, and a follower saves it again if a node still has it");
      }
    }
  }

  /** Returns the latest base that is not later than {@code untilMillis}. */
  static BaseBackup selectBase(BackupDirectory backup, long untilMillis) throws IOException {
    List<BaseBackup> bases = backup.listBases();
    if (bases.isEmpty()) {
      throw new IOException(backup.path() + " holds no complete backup: backup.json is missing");
    }
    return bases.stream()
        .filter(base -> base.getTimeMillis() <= untilMillis)
        .reduce((older, newer) -> newer)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "cannot restore to %s: the backup starts at %s"
                        .formatted(
                            Instant.ofEpochMilli(untilMillis),
                            Instant.ofEpochMilli(bases.get(0).getTimeMillis()))));
  }

  private static void readLogs(BackupDirectory backup, BaseBackup.LogPosition position)
      throws IOException {
    Optional<BackupDirectory.Progress> progress = backup.findProgress();
    for (int shard = backup.countLogs() - 1; shard >= 0; shard--) {
      long confirmedIndex = progress.isPresent() ? progress.get().getLastIndex(shard) : 0;
      try (SavedLogReader log =
          new SavedLogReader(
              backup.getLogDirectory(shard), position.getNextIndex(shard), confirmedIndex)) {
        byte[] entry;
        do {
          entry = log.readEntry();
        } while (entry != null);
      }
    }
  }
}
