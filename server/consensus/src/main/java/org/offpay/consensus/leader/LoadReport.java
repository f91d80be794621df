package org.offpay.consensus.leader;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * What a node tells the others about its leaders.
 *
 * @param capacity see {@link org.offpay.consensus.LeaderLoad}
 * @param isBackingOff whether it has recently shed a leader because it was saturated
 */
record LoadReport(
    double capacity, boolean isSaturated, boolean isBackingOff, Set<Integer> ledGroupIds) {
  static LoadReport readFrom(DataInput input) throws IOException {
    double capacity = input.readDouble();
    boolean isSaturated = input.readBoolean();
    boolean isBackingOff = input.readBoolean();
    Set<Integer> ledGroupIds = new HashSet<>();
    for (int count = input.readInt(); count > 0; count--) {
      ledGroupIds.add(input.readInt());
    }
    return new LoadReport(capacity, isSaturated, isBackingOff, ledGroupIds);
  }

  void writeTo(DataOutput output) throws IOException {
    output.writeDouble(capacity);
    output.writeBoolean(isSaturated);
    output.writeBoolean(isBackingOff);
    output.writeInt(ledGroupIds.size());
    for (int groupId : ledGroupIds) {
      output.writeInt(groupId);
    }
  }
}
