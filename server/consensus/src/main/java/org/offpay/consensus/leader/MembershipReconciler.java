package org.offpay.consensus.leader;

import com.alipay.sofa.jraft.conf.Configuration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.jraft.JraftNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converges the configuration to the desired membership, one member at a time. A new member catches
 * up before it counts, and every addition precedes any removal, so the group never has fewer
 * replicas than both the old and the desired membership. Confined to the control thread.
 */
public final class MembershipReconciler {
  private static final Logger logger = LoggerFactory.getLogger(MembershipReconciler.class);

  private final int groupId;
  private final JraftNode node;
  private final Followers followers;
  private final LeadershipBalancer balancer;
  private volatile boolean isChanging;

  public MembershipReconciler(
      int groupId, JraftNode node, Followers followers, LeadershipBalancer balancer) {
    this.groupId = groupId;
    this.node = node;
    this.followers = followers;
    this.balancer = balancer;
  }

  /** Starts the next change, if one is needed and none is running. Called on the leader. */
  public void reconcileMembers(Members members, Membership desired) {
    if (isChanging || !members.previousIds().isEmpty()) {
      return;
    }
    Set<Integer> nextIds = new TreeSet<>(members.currentIds());
    for (int nodeId : desired.nodeIds()) {
      if (nextIds.add(nodeId)) {
        changeMembers(nextIds);
        return;
      }
    }
    if (nextIds.size() > desired.nodeIds().size()) {
      removeMember(nextIds, desired);
    }
  }

  /** Removes unresponsive members first and the leader last. */
  private void removeMember(Set<Integer> memberIds, Membership desired) {
    int leaderId = Members.toNodeId(node.getServerId());
    Set<Integer> responsiveIds = new HashSet<>(Set.of(leaderId));
    followers.listResponsive().forEach(follower -> responsiveIds.add(follower.nodeId()));
    int removedId =
        memberIds.stream()
            .filter(nodeId -> !desired.nodeIds().contains(nodeId))
            .min(
                Comparator.<Integer, Boolean>comparing(responsiveIds::contains)
                    .thenComparing(nodeId -> nodeId == leaderId))
            .orElseThrow();
    memberIds.remove(removedId);
    if (removedId == leaderId) {
      balancer.resignLeadership("the leader is leaving the group");
    } else if (Members.of(memberIds).isQuorum(responsiveIds)) {
      changeMembers(memberIds);
    }
  }

  private void changeMembers(Set<Integer> nodeIds) {
    isChanging = true;
    node.changePeers(
        new Configuration(Members.of(nodeIds).getCurrentPeers()),
        status -> {
          if (status.isOk()) {
            logger.info("Group {} now has members {}", groupId, nodeIds);
          } else {
            logger.debug("Group {} cannot change to members {}: {}", groupId, nodeIds, status);
          }
          isChanging = false;
        });
  }
}
