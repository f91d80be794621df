# Loosened tests of the gateway

Parts of known bugs 26, 28 and 30. Models that reviewed the tests' history found these. None of the stricter versions showed a fault of the system.

| Test | Was loosened by | Now |
|---|---|---|
| `FlowControlSimulationTest`, slow disks | A cap of 3,000/s on the shard | The three cases without the cap are back, beside the others |
| The same, hang-ups | 4,500/s instead of 9,000/s for connected phones | Kept where half hang up (see below). A new case requires 9,000/s where 2% do. |
| `RandomFaultSimulationTest` | Any outage restarted the 30 s | An outage only stops the clock. In-progress answers are promises too. |
| Both simulations | Second copies were a stub that always succeeded | The real `NodeCopies` and `CopyReplayer` call simulated nodes, which can be down. A new case settles a dead gateway's copies. |
| `UploadHandlerTest`, `Retry-After` | 50 tries | One try on a stopped clock, with exact values |
| `DamageTest.damageSpool` | Waited 2 minutes | The intact records at once, and the damaged one within 30 s |
| `DeliveredPaymentTest` | `retry` and any spool file | Each packet must be in the spool. A new case has `pending`, a lost gateway and a late payment. |
| `GatewayBacklogsTest` | Lost the cases of the hold's timeouts | Those timeouts lost payments and are gone. The cases of a returning gateway and a returning leader are back. |
| `HttpListenerTest` | A stall of 5 s instead of 1 s | Kept (see below). The step equals the limit, and `ByteBudgetTest` checks both sides of it. |

**An attempt to restore 9,000/s.** Connected phones get that much of 10,000/s only if replays get under a tenth. With 1/12 of each batch instead of half, the old
assertion passed, but `overload_disconnectedPhonesAloneExceedCapacity_settlesEachDeliveryWithin30Seconds` failed for the slow gateway. The spool's capacity for `pending` also assumes half.
Nor would phones gain: the total is the same, and the gateway is closed to new connections for longer, which the simulation's connected phones never need. The case still requires 9,000/s in total.

**An attempt to restore 1 s.** The old test required the eviction of a client that had shown no progress for 3 s. Progress shows only after a whole record of 16 KiB,
so a steady client at 4 KiB/s looks the same for 4 s, and no rule can evict one and keep the other. With a limit of 1 s, `ByteBudgetTest` evicted a client at 8,000 bytes/s after a gap of 4 s.
The reproduction of `slow_uploads_evict_each_other` still passed with it.

**Why the flow-control simulation became slow.** Each gateway that refuses a packet now spools and replays it. In the slowest case, with 30 gateways, 270,000 payments were processed 6.8 million times. With 4 gateways, 201,000 payments came in 2.0 million attempts and 481,000 replays of refused packets. The slow-disk cases now run in parallel and end with the last phone's receipt, which took the class from 232 s to 143 s on four shared cores.
