# Healing

**Decision:** shard 0's leader replaces replicas that have been down for 5 minutes, by the same steps as the operator's commands. It changes only the topology.

## Problem

A dead node left each of its shards one failure from a stop until an operator ran `topology remove`. Even a power loss of a second node, with an intact disk,
stopped them, because a recovery [waits for all members](bugs/reboot_with_member_down.md). Trusting that disk is unsafe, so the dead member must stop being a member.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who decides? | Shard 0's leader, which proposes to its own replica. A compare-and-set on the topology's version fences a deposed one. | A separate process needs its own failover and an operator's certificate. Each shard's leader would need the right to write the topology over the network, with which a stolen node could undo its revocation, and none would see a node's total load. |
| Where are the timers? | In the memory of every replica of shard 0, so an election does not restart them. A restart of the next leader does, which only delays healing. | In the log: an entry for each change, and wall clocks that can step. |
| When does a replica's time count? | While its shard is seen to have a leader, and for at most 6 s between polls | Since its last answer. After a blackout, or the observer's own isolation or pause, a node that starts a minute later would look dead for hours. |
| What records a move? | The topology alone. `ShardMove` derives each step from the published placement, so any leader or command continues it. | A job in a document, which can disagree with the topology. |
| How do healing and a command avoid each other? | The command changes a heartbeat in the `healing` document every 5 s, and healing waits until that is cleared or 30 s old on its own clock. | Nothing: `remove` of a zone's last node worsens the spread, so healing would move the replicas back. A lock: a killed command would end healing silently. |
| What does a returning node get? | Its share again. The document lists the nodes that healing has emptied. | Continuous balancing would fill spares, and move data whenever the traffic shifts. The spread over zones alone leaves a substitute in the same zone with twice the load. |
| What if a whole zone is down? | Two replicas share a zone until it returns. | Waiting keeps each commit in two zones, but one power loss then stops the shard. The manual states the cost. |

A wrong observation cannot lose data: the shard's own leader makes the exchange in a joint configuration, once the new replica has caught up.
The recovery protocol is unchanged.

## Limits on moves

A node receives one replica at a time, and a leader sends one. A node must keep a quarter of its CPU, a fifth of its memory for allowances, and disk for a second copy of its largest shard
and for growth. The first rule on CPU also covered empty nodes, so a cluster whose followers ran at 80% could not have used an identical spare. It now protects only replicas that a node already has.
These thresholds are estimates, not measurements.

## Weights

A shard weighs 40% by size, 40% by its payment rate over about an hour, and 20% by existing. Without the fixed part, empty shards pile up on one node and then grow there.
A move must narrow a gap of 1.25 times the shard's weight; at exactly 1, noise in the measurements would move shards at each `rebalance`.

The simulation showed a local optimum: after a site's return, six nodes led 3, 2, 2, 2, 2 and 1 shards, because the first and the last shared none. A change of leader that gains nothing
is now made if it enables one that does.

## Progress

A move used to restart its 30 minutes whenever its status text changed, which a download that keeps restarting does for ever. Progress is now a new maximum of the replica's
applied index or of its bytes on disk. A node of 0.7.0 reports no bytes, so a download to one must end within 30 minutes, or the command be repeated.
A member that votes but still fetches the archive counts only by its missing bytes, since its index and size grow anyway. No replica that is up leaves its shard until the others are complete.

## Recorded history

`run_recovery.py --only-healing`, seed 1, at 100 payments/s with a delay of 20 s, on three cores of an overloaded machine: the site's three replicas were replaced 68 s after its loss,
although the healer and the spare were killed meanwhile. The site had them back 102 s after it was ready again, amid further faults. No check found a violation in 169,062 uploads.
The whole run with seed 2, which first replaces every node by command, found none in 426,687 uploads and 75 faults. Its first attempt ended on a fault of the script, which assumed the id that a repeated `add-node` chooses.
Both runs preceded the archive's separation from the snapshot. After it, at 150 payments/s, the whole run with seed 7 found no violation in 392,176 uploads and 80 faults,
and `--only-healing` with seed 8, after a [fix of the removal](bugs/silent_member_counts_as_holder.md), none in 161,761 uploads and 28 faults. Neither fills an archive segment.

A run by hand did, with two shards of 300,000 payments each, under 200 uploads/s. Healing refused a spare of 60 MB, placed one shard at 330 MB, and both at 1.2 GB.
The spare, a `rebalance` and a `remove` were killed or failed during the moves. Every full segment ended identical on three nodes, the audit passed, and the uploads' p99 was 57 ms.
