package org.offpay.consensus.leader;

import com.alipay.sofa.jraft.conf.Configuration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.offpay.consensus.Membership;
import org.offpay.consensus.format.Members;
import org.offpay.consensus.jraft.JraftNode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converges the configuration to the desired membership, one member at a time. A new member catches
 * up before it counts, and replaces a leaving one in one joint configuration. With both as voters,
 * the loss of their common zone would leave no majority. Confined to the periodic checks.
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
    if (!members.previousIds().isEmpty()) {
      return;
    }
    int leaderId = Members.toNodeId(node.getServerId());
    // Clients look for the leader among the desired members.
    boolean hasSuccessor = members.currentIds().stream().anyMatch(desired.nodeIds()::contains);
    if (!desired.nodeIds().contains(leaderId)
        && hasSuccessor
        && balancer.resignLeadership("the leader is leaving the group")) {
      return;
    }
    if (!isChanging) {
      startNextChange(members.currentIds(), desired.nodeIds(), leaderId);
    }
  }

  /** Removes unresponsive members first and the leader last. */
  private void startNextChange(List<Integer> currentIds, List<Integer> desiredIds, int leaderId) {
    Set<Integer> responsiveIds = new HashSet<>(Set.of(leaderId));
    followers.listResponsive().forEach(follower -> responsiveIds.add(follower.nodeId()));
    Optional<Integer> addedId =
        desiredIds.stream().filter(id -> !currentIds.contains(id)).findFirst();
    Optional<Integer> removedId =
        currentIds.stream()
            .filter(id -> !desiredIds.contains(id))
            .min(
                Comparator.<Integer, Boolean>comparing(responsiveIds::contains)
                    .thenComparing(id -> id == leaderId))
            // A sole member first gains a successor, and hands over to it.
            .filter(id -> id != leaderId || (addedId.isPresent() && currentIds.size() > 1));
    Set<Integer> extendedIds = new TreeSet<>(currentIds);
    addedId.ifPresent(extendedIds::add);
    addedId.ifPresent(responsiveIds::add);
    Set<Integer> nextIds = new TreeSet<>(extendedIds);
    removedId.ifPresent(nextIds::remove);
    if (removedId.isPresent() && Members.of(nextIds).isQuorum(responsiveIds)) {
      changeMembers(nextIds);
    } else if (addedId.isPresent() && removedId.isEmpty()) {
      changeMembers(extendedIds);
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
