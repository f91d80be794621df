package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.offpay.consensus.GroupOptions;
import org.offpay.consensus.format.Disk;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.FailureHandler;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.log.JraftLogStorage;
import org.offpay.consensus.log.LogTailFile;
import org.offpay.consensus.log.SegmentedLog;
import org.offpay.consensus.recovery.MemberReport;
import org.offpay.consensus.recovery.RecoveryRecord;
import org.offpay.consensus.recovery.VoteStore;
import org.offpay.consensus.snapshot.JraftSnapshotStorage;
import org.offpay.consensus.snapshot.SharedFileFetcher;
import org.offpay.consensus.snapshot.SnapshotIntegrity;
import org.offpay.consensus.snapshot.SnapshotReplacer;
import org.offpay.consensus.snapshot.SnapshotStore;
import org.offpay.consensus.snapshot.StoredSnapshot;
import org.offpay.io.CorruptStorageException;
import org.offpay.io.DurableFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a replica: {@code current/} holds {@code vote}, {@code log/}, {@code tail} and
 * {@code snapshots/}, and {@code corrupt/} holds the last {@code current/} that failed
 * verification.
 */
public final class ReplicaStorage implements JRaftServiceFactory, Closeable {
  private static final Logger logger = LoggerFactory.getLogger(ReplicaStorage.class);
  private static final String CURRENT = "current";
  private static final String CORRUPT = "corrupt";
  private static final String VOTE = "vote";
  private static final String TAIL = "tail";
  private static final String SNAPSHOTS = "snapshots";
  private static final int SEGMENTS_PER_SNAPSHOT = 8;
  private static final long MAX_SEGMENT_BYTES = 256 << 20;

  private final ReplicaContext context;
  private final List<ConfigurationEntry> configurations = new ArrayList<>();
  private final SnapshotStore snapshots;
  private final SnapshotIntegrity integrity;
  private final SnapshotReplacer replacer;
  private final SharedFileFetcher fetcher;
  private final SegmentedLog log;
  private final LogTailFile tailFile;
  private final RecoveryRecord record;
  private final VoteStore votes;
  private final JraftLogStorage logStorage;

  private ReplicaStorage(ReplicaContext context, List<Closeable> opened) throws IOException {
    this.context = context;
    GroupOptions options = context.options();
    Disk disk = context.disk();
    FailureHandler failureHandler = context.failureHandler();
    Path directory = options.directory().resolve(CURRENT);
    snapshots =
        new SnapshotStore(
            directory.resolve(SNAPSHOTS),
            context.snapshotFormat(),
            context.workers(),
            failureHandler);
    snapshots.load();
    integrity = new SnapshotIntegrity(snapshots);
    integrity.findMissingFiles();
    CompletableFuture<?> cancellation =
        context
            .stopRequest()
            .thenCompose(
                stop -> CompletableFuture.failedFuture(new IOException("the replica has stopped")));
    replacer = new SnapshotReplacer(snapshots, integrity, context.channel(), cancellation);
    fetcher =
        new SharedFileFetcher(
            snapshots, integrity, context.channel(), cancellation, context.repairCounters());
    long segmentBytes =
        Math.min(options.snapshotLogBytes() / SEGMENTS_PER_SNAPSHOT, MAX_SEGMENT_BYTES);
    log = new SegmentedLog(directory.resolve("log"), segmentBytes, disk);
    opened.add(log);
    Path recordFile = context.host().getRecordFile(options.groupId());
    record = new RecoveryRecord(recordFile, loadLog(), snapshots.getLastEntryId());
    opened.add(record);
    votes = new VoteStore(directory.resolve(VOTE), record, disk, failureHandler);
    opened.add(votes);
    // The untimed disk: an append times the sync of this file together with its own.
    tailFile = new LogTailFile(directory.resolve(TAIL), context.host().disk());
    opened.add(tailFile);
    logStorage = new JraftLogStorage(log, configurations, this::setLogTail, failureHandler);
    context.repairCounters().trackDamagedFiles(() -> integrity.listDamagedFiles().size());
  }

  /**
   * Opens the files. If the log, the vote or a manifest is corrupt, all are set aside, which leaves
   * an empty replica.
   */
  static ReplicaStorage open(ReplicaContext context) throws IOException {
    try {
      return openCurrent(context);
    } catch (CorruptStorageException e) {
      Path directory = context.options().directory();
      logger.error(
          "{}; moving the replica's files to {}", e.getMessage(), directory.resolve(CORRUPT));
      if (Files.exists(directory.resolve(CORRUPT)) && !holdsEntries(directory.resolve(CURRENT))) {
        // The replica has received nothing since, so the earlier files may be the last copy.
        FileUtils.deleteDirectory(directory.resolve(CURRENT).toFile());
      } else {
        moveCurrent(directory, CORRUPT);
      }
      context.repairCounters().recordRepair();
      return openCurrent(context);
    }
  }

  /** Creates a replica that holds only a snapshot with a copy of {@code filesDirectory}. */
  public static void restoreFiles(Path directory, Members members, Path filesDirectory)
      throws IOException {
    Path current = directory.resolve(CURRENT);
    if (Files.exists(current)) {
      throw new IOException(directory + " already holds a replica");
    }
    Path staging = directory.resolve("restoring");
    FileUtils.deleteDirectory(staging.toFile());
    SnapshotStore.importSnapshot(staging.resolve(SNAPSHOTS), members, filesDirectory);
    DurableFiles.rename(staging, current);
  }

  /** Deletes a closed replica's files. A crash leaves either all of {@code current/} or none. */
  static void deleteFiles(Path directory) throws IOException {
    moveCurrent(directory, "deleted");
    FileUtils.deleteDirectory(directory.toFile());
  }

  SnapshotStore getSnapshots() {
    return snapshots;
  }

  SnapshotIntegrity getIntegrity() {
    return integrity;
  }

  SnapshotReplacer getReplacer() {
    return replacer;
  }

  SharedFileFetcher getFetcher() {
    return fetcher;
  }

  SegmentedLog getLog() {
    return log;
  }

  RecoveryRecord getRecord() {
    return record;
  }

  VoteStore getVotes() {
    return votes;
  }

  JraftLogStorage getLogStorage() {
    return logStorage;
  }

  /** The marker makes a start verify every file that is not shared. */
  void setFailureMarker(boolean hasFailed) throws IOException {
    record.setFailureMarker(hasFailed);
  }

  boolean hasFailureMarker() {
    return record.hasFailureMarker();
  }

  EntryId getDurableTail() {
    return record.getDurableTail();
  }

  /** Call it once the recovery floor or the other members account for what the log has lost. */
  void clearLossEvidence() throws IOException {
    log.clearLossMarker();
    tailFile.setTail(getDurableTail());
  }

  /** Describes the files as they were opened; valid until the Raft library starts. */
  MemberReport createReport() {
    EntryId tail = getDurableTail();
    EntryId promisedTail =
        EntryId.max(votes.getPromisedTail(), tailFile.findTail().orElse(EntryId.NONE));
    boolean isSetAside =
        promisedTail.equals(EntryId.NONE)
            && Files.exists(context.options().directory().resolve(CORRUPT));
    boolean mayHaveLostEntries = log.hasLossMarker() || tailFile.findTail().isEmpty();
    if (isSetAside || (mayHaveLostEntries && !record.hasStateAtStart())) {
      promisedTail = MemberReport.UNKNOWN_TAIL;
    }
    return new MemberReport(
        Math.max(votes.getTerm(), tail.term()), tail, promisedTail, getLoadedMembers(), false);
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return logStorage;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return new JraftSnapshotStorage(
        snapshots,
        integrity,
        context.channel(),
        context.workers(),
        () -> getDurableTail().equals(EntryId.NONE),
        record::setSnapshotTail,
        context.failureHandler());
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return votes;
  }

  /** The library only passes this to the log storage, which has its own format. */
  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }

  @Override
  public void close() throws IOException {
    logStorage.shutdown(); // The library omits this after a failure.
    IOUtils.close(log, tailFile, record, votes);
  }

  private static ReplicaStorage openCurrent(ReplicaContext context) throws IOException {
    List<Closeable> opened = new ArrayList<>();
    try {
      return new ReplicaStorage(context, opened);
    } catch (IOException e) {
      IOUtils.closeQuietly(opened);
      throw e;
    }
  }

  private static boolean holdsEntries(Path current) throws IOException {
    try (Stream<Path> paths = Files.walk(current)) {
      return paths.anyMatch(
          path ->
              Files.isRegularFile(path)
                  && !path.endsWith(VOTE)
                  && !path.endsWith(TAIL)
                  && !path.endsWith(TAIL + LogTailFile.MARKER_SUFFIX));
    }
  }

  private static void moveCurrent(Path directory, String newName) throws IOException {
    FileUtils.deleteDirectory(directory.resolve(newName).toFile());
    DurableFiles.rename(directory.resolve(CURRENT), directory.resolve(newName));
  }

  private void setLogTail(EntryId lastEntryId) throws IOException {
    tailFile.setTail(lastEntryId);
    record.setLogTail(lastEntryId);
  }

  /** Returns the last entry of the log. */
  private EntryId loadLog() throws IOException {
    EntryId snapshotTail = snapshots.getLastEntryId();
    log.load(snapshotTail.index(), this::collectConfiguration);
    if (log.getFirstIndex() <= snapshotTail.index()
        && !readEntryId(snapshotTail.index()).equals(snapshotTail)) {
      // The process stopped after it installed a snapshot and before it dropped the old log.
      log.truncateAfter(0);
      configurations.clear();
    }
    return readEntryId(log.getLastIndex());
  }

  private EntryId readEntryId(long index) throws IOException {
    LogEntry entry = log.readEntry(index);
    return entry == null ? EntryId.NONE : EntryId.from(entry.getId());
  }

  private void collectConfiguration(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      configurations.add(
          new ConfigurationEntry(
              entry.getId(),
              new Configuration(entry.getPeers()),
              new Configuration(entry.getOldPeers())));
    }
  }

  private Members getLoadedMembers() {
    if (!configurations.isEmpty()) {
      return Members.from(configurations.get(configurations.size() - 1));
    }
    StoredSnapshot snapshot = snapshots.getLatest();
    return snapshot == null ? Members.NONE : snapshot.manifest().members();
  }
}
