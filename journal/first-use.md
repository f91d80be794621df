# Trying the product from its documentation

## Problem

The tests call each command with the arguments that its author had in mind. They cannot show that a newcomer can get
from one command to the next. A model therefore followed the documentation in three roles and made the likely mistakes
on purpose. This is not user research: no person took part.

| Role | What was tried |
|---|---|
| Seller | Enrol, sell, relay through a third wallet, refund and read a statement with `offpay wallet`. Mistakes: a used and a truncated code, no allowance, the wrong message, another seller's reply, amounts above each limit. |
| App developer | The snippets of `docs/phones/wallet.md` and `docs/phones/relay.md` as one program, with only the phone libraries on the class path. |
| Operator | 5 replicas in 3 zones. With two nodes killed: settlement and a backup. Then: replace a node, admit an auditor, rotate and revoke a signing key, renew all certificates, replace a wallet's key, and restore the backup on one node. |

No step gave a wrong balance or receipt, and the program compiled and settled its payment at the first attempt.

## Findings

| Finding | Change |
|---|---|
| After a restore, which has a new TLS authority, a terminal wallet failed with "PKIX path building failed". Its only way back was a new enrolment code. The runbook that replaces the authority has the same effect. | `offpay wallet gateways`, which checks the pinned bank id. The error says that the certificate is untrusted. |
| Enrolment, `fraud verify` and the libraries need the bank id, but no command printed it. The developer had to fetch it from the gateway that it is meant to authenticate. | `offpay keys list` prints it. |
| `load 500` answered "the amount 50000 exceeds the balance 10000". Refunds, withdrawals and the policy's ceiling also answered in minor units. | These errors use the currency. |
| `status --wait` printed one problem on a timeout, and no JSON with `--json`. | It prints the whole status. |
| `offpay` alone said "Missing required subcommand". | It lists the subcommands. |
| With `offline/` in offline storage, as advised, key commands named a missing file. | They say to copy the directory back. |
| `cluster up` has no `--replicas`. | The documentation says that it starts whatever `init` wrote. A second set of layout options was not worth having. |

## Found by comparing the documentation with the code

- A feed consumer held retention on a new shard only from its next commit. `add-shards` now registers the consumers
  there before the shard takes wallets.
- Two pages disagreed on whether fraud proofs are deleted. The evidence stays, but the proof of an overspend also needs
  payments that retention deletes.
- Two of the five steps of `TransferCrashTest` need a leader without a quorum to append a message before it steps down,
  and nothing checked that it had. The test now finds the message in that leader's log. Both steps were reached at the
  first attempt.
- The shard codec and the frame parser had no fuzz target. In 45 s each, 1,307,486 and 9,747 inputs found no fault; the
  frame target makes two TLS handshakes for each input.

Not changed: `topology remove` fails if the new node is still starting. Its message says to repeat it.
