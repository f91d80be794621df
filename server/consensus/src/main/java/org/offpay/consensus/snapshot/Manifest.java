package org.offpay.consensus.snapshot;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import org.offpay.consensus.format.EntryId;
import org.offpay.consensus.format.Members;

/**
 * The content of a snapshot.
 *
 * @param files by name
 */
public record Manifest(EntryId lastEntryId, Members members, Map<String, SnapshotFile> files) {
  public static Manifest readFrom(DataInput input) throws IOException {
    EntryId lastEntryId = EntryId.readFrom(input);
    Members members = Members.readFrom(input);
    Map<String, SnapshotFile> files = new TreeMap<>();
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      SnapshotFile file = new SnapshotFile(input.readUTF(), input.readLong(), input.readLong());
      files.put(file.name(), file);
    }
    return new Manifest(lastEntryId, members, files);
  }

  public void writeTo(DataOutput output) throws IOException {
    lastEntryId.writeTo(output);
    members.writeTo(output);
    output.writeInt(files.size());
    for (SnapshotFile file : files.values()) {
      output.writeUTF(file.name());
      output.writeLong(file.sizeBytes());
      output.writeLong(file.checksum());
    }
  }

  SnapshotMeta toMeta() {
    return SnapshotMeta.newBuilder()
        .setLastIncludedTerm(lastEntryId.term())
        .setLastIncludedIndex(lastEntryId.index())
        .addAllPeers(members.getCurrentPeers().stream().map(PeerId::toString).toList())
        .addAllOldPeers(members.getPreviousPeers().stream().map(PeerId::toString).toList())
        .build();
  }
}
