package org.offpay.consensus.replica;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;
import org.offpay.consensus.format.EntryId;

/**
 * Removes the entries that a follower's snapshot covers from an append. The library rejects an
 * append that starts in the compacted log, and its leader then only tries earlier indexes, so a
 * follower whose snapshot is ahead of the leader's position would never accept another entry.
 */
final class AppendTrimmer {
  private AppendTrimmer() {}

  /**
   * Returns the part of {@code request} after {@code snapshotTail}, the last entry of a loaded
   * snapshot.
   */
  static AppendEntriesRequest trimAppend(AppendEntriesRequest request, EntryId snapshotTail) {
    long distance = snapshotTail.index() - request.getPrevLogIndex();
    if (distance <= 0) {
      return request;
    }
    List<EntryMeta> entries = request.getEntriesList();
    int coveredCount = (int) Math.min(distance, entries.size());
    long lastCoveredTerm =
        coveredCount == 0 ? request.getPrevLogTerm() : entries.get(coveredCount - 1).getTerm();
    // A repair can supply a snapshot that a deposed leader's log contradicts. A leader counts
    // acknowledgements only for entries of its own term, and these pass only if it also wrote
    // snapshotTail.
    if (request.getTerm() < snapshotTail.term() || lastCoveredTerm > snapshotTail.term()) {
      return request;
    }
    long coveredBytes =
        entries.subList(0, coveredCount).stream().mapToLong(EntryMeta::getDataLen).sum();
    return request.toBuilder()
        .setPrevLogIndex(snapshotTail.index())
        .setPrevLogTerm(coveredCount == distance ? lastCoveredTerm : snapshotTail.term())
        .clearEntries()
        .addAllEntries(entries.subList(coveredCount, entries.size()))
        .setData(request.getData().substring(Math.toIntExact(coveredBytes)))
        .build();
  }
}
