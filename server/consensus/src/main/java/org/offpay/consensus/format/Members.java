package org.offpay.consensus.format;

import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A Raft configuration as node ids.
 *
 * @param previousIds during a joint configuration, the members before the change; otherwise empty
 */
public record Members(List<Integer> currentIds, List<Integer> previousIds) {
  public static final Members NONE = new Members(List.of(), List.of());

  public static Members of(Collection<Integer> nodeIds) {
    return new Members(nodeIds.stream().sorted().toList(), List.of());
  }

  public static Members from(ConfigurationEntry entry) {
    return from(entry.getConf().getPeers(), entry.getOldConf().getPeers());
  }

  public static Members from(SnapshotMeta meta) {
    return from(
        meta.getPeersList().stream().map(PeerId::parsePeer).toList(),
        meta.getOldPeersList().stream().map(PeerId::parsePeer).toList());
  }

  public static Members from(List<PeerId> peers, @Nullable List<PeerId> oldPeers) {
    return new Members(toNodeIds(peers), oldPeers == null ? List.of() : toNodeIds(oldPeers));
  }

  /**
   * The library names a peer by host and port. The port holds the node id; addresses may change.
   */
  public static PeerId toPeer(int nodeId) {
    return new PeerId("node", nodeId);
  }

  public static int toNodeId(PeerId peer) {
    return peer.getPort();
  }

  public static Members readFrom(DataInput input) throws IOException {
    return new Members(readNodeIds(input), readNodeIds(input));
  }

  public void writeTo(DataOutput output) throws IOException {
    for (List<Integer> nodeIds : List.of(currentIds, previousIds)) {
      output.writeShort(nodeIds.size());
      for (int nodeId : nodeIds) {
        output.writeInt(nodeId);
      }
    }
  }

  public List<PeerId> getCurrentPeers() {
    return currentIds.stream().map(Members::toPeer).toList();
  }

  public List<PeerId> getPreviousPeers() {
    return previousIds.stream().map(Members::toPeer).toList();
  }

  /** Returns every node whose vote counts, in ascending order. */
  public List<Integer> getAllIds() {
    return Stream.concat(currentIds.stream(), previousIds.stream()).distinct().sorted().toList();
  }

  public boolean contains(int nodeId) {
    return currentIds.contains(nodeId) || previousIds.contains(nodeId);
  }

  public boolean isQuorum(Collection<Integer> nodeIds) {
    return isMajority(nodeIds, currentIds)
        && (previousIds.isEmpty() || isMajority(nodeIds, previousIds));
  }

  private static boolean isMajority(Collection<Integer> nodeIds, List<Integer> memberIds) {
    return memberIds.stream().filter(nodeIds::contains).count() > memberIds.size() / 2;
  }

  private static List<Integer> toNodeIds(List<PeerId> peers) {
    return peers.stream().map(Members::toNodeId).sorted().toList();
  }

  private static List<Integer> readNodeIds(DataInput input) throws IOException {
    List<Integer> nodeIds = new ArrayList<>();
    for (int remaining = input.readUnsignedShort(); remaining > 0; remaining--) {
      nodeIds.add(input.readInt());
    }
    return List.copyOf(nodeIds);
  }
}
