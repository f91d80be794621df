# Open: a stolen server moves money

`stolen_gateway_moves_money`. Known from [the design of gateway roles](../gateway-roles.md). The design below was checked against the code, and nothing of it was built or measured.

Nodes verify no signatures, so a public gateway's certificate suffices for a false allowance, payment or refund. This is outside the crash model.

## Design for a stolen public gateway

Each row is a separate way to take a wallet's money, so a fix that omits one gains nothing.

| The thief sends | What the shard must check |
|---|---|
| A payment with any signature | The payer's signature, on the leader before it proposes. Copies of decided payments need no check. Claims carry a payment too. |
| `IssueAllowance` for his own payer key | The wallet's signed request. `VerifiedAuthorization` has only a digest, so new commands must carry the request, and the leader must derive the ceiling and payer key from its body, for HTTPS and for synchronization. |
| `Refund` or `RefundById` to any recipient | The same: the signed request names the payer, the payment and the amount, and the command must equal it. |
| `EnrolKey` for a wallet or device without a key, then validly signed loads | The enrolment code. It is a MAC under a key that every gateway holds, so the shard must instead store the digest of a random code when a bank gateway issues it. |
| Any of the old commands | A public gateway may no longer send them, from a switch that the operator sets after the last gateway's upgrade. |

## What blocks it

- Enrolment codes that 0.6.0 has issued are not stored anywhere. The shard cannot tell one from the thief's, so they must either stop working or leave every
  wallet without a key exposed until they expire. A stolen gateway also sees each code that a phone redeems through it, so a code must bind the phone's key without being revealed,
  which changes the phones' protocol.
- A second verification costs 6 to 8 us a payment [in batches](../batch-verification.md), and 50 to 60 us without. The settlement tier costs 6 to 7 us a payment on all replicas, so that would about double.
- The thief could still sign false receipts and allowances, which offline payees accept.
- None of this restrains a stolen node. A leader would skip its own checks, and any node can send a transfer batch that credits another shard. That needs a check on every
  replica, and transfers and answers that a majority has signed: Byzantine fault tolerance instead of Raft.
