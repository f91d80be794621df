# Replica recovery

## Problem

A replica with an empty or old disk can elect a leader that lacks committed entries. The protocol against that is in
`docs/internals/replication.md`. These decisions came up while it was fitted to SOFAJRaft, compaction and membership changes.

| Question | Rejected | Chosen |
|---|---|---|
| How to refuse earlier terms | A filter on each message type | Recovery stores the highest term with a vote for the replica itself, so Raft's own rules apply. Only the log floor needs a filter. |
| A majority loses its disks | Taking the longest remaining log loses commits silently. Making a replica's own record its floor blocks a two-member group after one loss, over an entry that was never committed. | Each answer also names the last entry that the member once held. Recovery waits for an operator only if a majority once held more than anyone holds now. |
| A node joins to replace a dead one | Asking all members waits for the dead one forever. | A replica outside the newest configuration needs answers from a quorum. |
| The leader has counted an acknowledgement that was then lost | The library's ballots cannot be withdrawn. | The recovery query names the sender's last index. If an uncommitted entry had its acknowledgement, the leader ends its term. |

The last rule acts only once the leader learns of the loss. A commit before that is equivalent to a disk lost just after
the commit, which the floor covers.

## Bugs found by reading

- The library elects a sole member during `init`, with no message to filter. An old copy from a time when the group
  had one member would have led a second group. Such a copy is now discarded.
- The library refuses a pre-vote from a node outside its own configuration. After {1,2,3} became {1,2,4} while 2 was
  down, and 1 then died, 2 refused 4 and could not win itself: a live majority with no leader.
- Our own: after a restart without recovery, the next write of the record dropped the term and vote, so a rolled-back
  vote could go unnoticed (fixed in 8916441). No cluster test had caught it.
- Our own: during a snapshot transfer heartbeats name index 0. They were discarded as stale, so the follower
  looked dead and the leader did not keep its log for it (8916441).

## The tests can fail

Each rule was removed in turn:

| Change | Failing test | Symptom |
|---|---|---|
| The floor is saved as zero | `RecoveryTest.requestVote_holderStopsAfterTheRecoveryRounds_*` | A leader is elected without 100 committed entries |
| The vote filter accepts everyone | the same | the same |
| The disk is not compared with the record | `RecoveryTest.start_oldCopyWhileTheOnlyOtherHolderIsDown_*` | the same |
| A lost acknowledgement is kept | `RecoveryTest.commit_onlyAcknowledgementIsLostWithItsDisk_*` | The proposal stays pending on it |
| No read index | `FailoverTest.awaitReadIndex_deposedLeader*` | The deposed leader answers |
| The library's pre-vote rule | `MembershipTest.requestVote_followerMissedTheChange_*` | No leader for 60 s |
| A sole member's old copy is kept | `MembershipTest.start_copyFromWhenItWasTheOnlyMember_*` | It leads without the later entries |

`RandomFaultTest` with 24 seeds of 15 fault pairs, pinned to two cores of a busy shared machine, lost no acknowledged
entry and served no stale read. It runs in one process and never loses the page cache, so it says nothing about power loss.
