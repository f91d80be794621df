package org.offpay.consensus;

import java.util.List;
import java.util.Set;

/**
 * The desired members of a group.
 *
 * @param nodeIds distinct node ids; the first is the preferred leader
 */
public record Membership(List<Integer> nodeIds) {
  public Membership {
    nodeIds = List.copyOf(nodeIds);
    if (nodeIds.isEmpty() || Set.copyOf(nodeIds).size() != nodeIds.size()) {
      throw new IllegalArgumentException("nodeIds must be non-empty and distinct: " + nodeIds);
    }
  }

  public int getPreferredLeaderId() {
    return nodeIds.get(0);
  }
}
