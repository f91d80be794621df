# Keys at rest, and servers without the root key

## Protection

| Option | Why not |
|---|---|
| Keep the root key and the wrapping keys inside the token | The JDK's PKCS #11 provider has neither Ed25519 nor X25519, and an existing bank's root key could not be backed up or moved any more |
| A PKCS #12 key store | It covers passphrases only, so tokens would need a second format |
| Encrypt each 32-byte secret with AES-GCM, under PBKDF2 or under a key that the token generates (chosen) | The secret is in the memory of the process that uses it, as the online keys are anyway |

A node opens a protected key only at its start. It retries a plain one every few seconds, and doing that with a wrong PIN would lock the token.

## Adding a server

The root key signs the whole key ring, recipients included, so that a node cannot add itself or replace a key.

| Option | Why not |
|---|---|
| Spare recipients in the ring | They run out, and an existing bank has none |
| A second key that may sign recipients | A new format of the ring, which servers of 0.7.0 refuse |
| The new server's copy of the secrets in its own directory (chosen) | The ring must catch up later |

Secrets change only in a version that the root signs, so the local copy is complete until then. That version first drops the revoked servers and adds the missing ones. Their wrapping keys derive from
the offline wrapping key, the cluster's id and the name, so an outdated copy of `offline/` finds them too, and no node can substitute one.

With a plain root key at hand, the ring is still changed at once: it is the cluster's only record of an interrupted addition.
