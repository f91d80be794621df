# Independent model review: batches, tickets and the packet path

A model that wrote none of this code read it and wrote counterexample tests. No person and no cryptographer has reviewed it.

## Faults found

Each was reproduced before its fix.

| Fault | Counterexample | Fix |
|---|---|---|
| An earlier hold used up the cap of a later one (P2). | A gateway is down for the whole cap, and then the shard for longer than the cap. Expiry passed a packet from that outage at the first tick. | The held time was an upper bound, and is now a lower bound: every advance is subtracted. In return a hold that spans an outage can count its cap again from there. An exact count would need a list of outages in the replicated state. |
| A pending packet could look younger than it was (P2). | The shard's time jumps 10 minutes against the gateway's monotonic clock, as after a suspended machine. The reported delivery time jumped with it. | `ShardTimeConverter` applies an offset only to packets received after its sample. |
| Backlog reports waited behind slow requests. | With 2,000 requests waiting for another shard, no report arrived for 60 s. Reports are also the circuit breaker's probes, so a healthy shard counted as unavailable. | Reports have their own credit. |
| One packet whose check throws blocked its whole batch, and so its spool file, for good. | An injected exception for 1 of 20 spooled packets. No real input that throws is known. | After an exception, the packets are checked one by one. |
| Refusing copies of one packet took quadratic time under the scheduler's lock. | 64 requests of 1,024 copies, with busy workers: 1,112 and 1,118 ms of CPU, against 117 and 41 ms for distinct packets. | Removal in constant time: 133 and 28 ms. |

## Batch verification: no fault found

- The search for failures reuses the coefficients. That is sound, because its groups depend on positions alone. A signature is
  in at most three groups (of 64, 8 and 1), so a forgery passes with probability at most 3 x 2^-128.
- A coefficient is an odd integer of magnitude below 2^128, so never zero modulo n. Blinding cancels exactly, whatever its scalars are.
- Equal or opposite points give a zero denominator or z = 0, and both refuse. Stale lanes of reused buffers are overwritten or masked.
- `RelatedSignaturesTest` draws keys, nonces and errors from a few small multiples of the generator, on three threads. In 360
  batches of up to 512, nothing was accepted that the library refuses.
- The limb bounds were not derived a second time: they rest on `LimbBoundsTest`.

## Tickets: no fault found

The payee and the bank agree on every pair of payment and ticket in an allowance of five, and on every hint that a payee accepts. The
key ring never drops a sealing key, so a ticket under a revoked one still opens. A payee can seal other bytes with her ticket, but
their rejection names the packet or another payment, never hers. The web wallet's checks were read against the Java ones, not tested again.

## Tests that changed since 0.4.0

The fault system tests changed only in their imports. The ledger's model gained only the rule for unloading. The node's expiry test
and the consensus tests' waits are stricter. The damaged snapshot that left `RecoveryTest` is in `RepairTest`.

`SpoolTest` had lost two checks, now restored: a failed replay keeps its file, and a rewritten file keeps its age. The expiry hold had
no random test, and the new one also finds the first fault above.

Three assertions went with the behaviour that they checked. Each costs time, never a verdict, so they were not brought back:

- A copy of a spooled packet is verified again.
- An overloaded gateway can claim a packet in the shared cache and then refuse it, so other gateways wait up to 500 ms.
- While sharing is off, the verdicts of a client that disconnected are not shared.

## Left alone

- A report reads the spool's partitions one after another. It would miss a packet that moves from `shard-N` to `unconfirmed` between
  two reads. That takes a gateway that has lost its cached key ring, and a reporter that stalls for a whole fsync.
- Gateways trust the shared cache, so a false entry from a stolen node also removes a packet from a spool. Phones still hold it.
