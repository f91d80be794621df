package org.offpay.consensus;

/**
 * The leader-side attachment of a proposed entry. It is either passed to {@link
 * ReplicatedStateMachine#applyEntry} or failed, exactly once.
 */
public interface Proposal {
  /**
   * Reports that this replica will not deliver the entry's result. The entry may still commit under
   * another leader. Called on any thread; must not block.
   */
  void fail(ReplicaUnavailableException cause);
}
