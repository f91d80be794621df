# Distributing the online keys

Thirty gateways need the same keys, rotation must not stop them, and nodes should hold no bank secret. Nothing here
is on the hot path, so the options were compared on paper.

| Option | Why not |
|---|---|
| Copy key files to each gateway | A gateway cannot know that its files are current, so it could never reject an unknown key id. |
| A document on shard 0, under one shared wrapping key | Removing a stolen gateway would need new files on all the others. |
| The same, wrapped to each gateway's public key | Wrapping needs only public keys, so a node could plant its own address MAC key. |
| The same, signed with its version by the root key | Chosen. The cost is that every change needs the offline directory. |

- A key is certified only at activation. Phones take the highest certified id, so an earlier certificate would have
  them seal to a key that some gateway lacks.
- A revoked signing key names its replacement. Signing with the active key would change the reissued receipts at every rotation.
- A revoked sealing key still opens packets, and address keys cannot be revoked: either would reject payments that are
  still being carried. So a stolen address key lets its holder make valid addresses for wallets that do not exist.
- Both verdict caches are keyed by the number of revocations, so a rotation does not empty them and a revocation does.
