# Backup, restore and topology changes

These are not on the hot path, so the options were compared on paper and one was built.

## What a backup is

| Option | Why not |
|---|---|
| Each shard's latest Raft snapshot | They are from different moments: a transfer can be missing from both its source and its destination. |
| The exported rows of a ledger snapshot | Consistent, but without decisions and serials, so old payments would settle again. |
| The ledger feed, replayed | Retention truncates it, and a second way to build state would have to match the first. |
| **A store snapshot saved at a ledger cut** | Chosen: consistent, complete, and in a format that replicas already load. |

A restore has four hazards:

- Data placed beside an empty log is invisible to Raft: a replica that later lost its disk would
  replay the log onto an empty ledger. The backup is installed as a Raft snapshot at index 1, and
  `BackupTest` wipes a restored node.
- Shard 0 holds the topology, so the new cluster would adopt the old hosts. The restore drops the
  topology and key ring documents, and the new cluster has its own TLS authority.
- Payee addresses issued after the backup stay valid. With a counter for wallet ids they would pay
  whoever registered next. Ids are derived from the external reference instead.
- A restore that fails halfway would leave shards that start empty and sign `forged` for real
  payments. It deletes what it wrote.

A payment under an allowance issued after the backup cannot be saved: the restored ledger has no
escrow for it. [Continuous backup](continuous-backup.md) later made such payments claims.

## Moving a replica

Replacing one node id in the topology would be a single step, but the outgoing node would leave the
topology while still a Raft member, perhaps the leader. With one replica, the incoming node would
found an empty group. So a move publishes the union, waits until the new replica has caught up and
the leader is one that stays, and then publishes the target.

## Revocation without lock-out

Revoking superseded certificates before every host has its new file would cut nodes off, and the
repair needs the shard that those nodes hold. So the command first makes a TLS handshake with every
server and compares serial numbers.

## Finding shard 0 after it has moved

The topology is stored on shard 0, and names shard 0's replicas. A server that missed a move of all of them had to be replaced.
A node with a new disk had the same problem, because it falls back to the topology that `init` wrote.

| Option | Verdict |
|---|---|
| Former replicas redirect callers | They are usually the nodes that were removed. |
| Always adopt the newest version that any node reports | Any stolen node could then undo revocations everywhere. |
| Sign the topology with the root key | Closes that gap, but `rebalance` and `add-shards` would need the offline key. |
| Ask the other nodes only while shard 0 does not answer | Chosen (`7a56c15`): 2 s after a start, otherwise after 30 s. |

In a cluster grown from 3 to 7 nodes, a wiped node that knew only its first two peers, one of them removed, adopted the current
topology 2 s after its start, and deleted the two empty replicas that the old topology had made it create.
