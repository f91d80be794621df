# Leaving a silent site

**Decision:** gateways have zones and are listed with alternating zones. After 0.3 s of silence a client sends one probe to the next gateway.

## Problem

At 10,000 phones a second, a silent site held each second's p99 at 4 to 6 s, though the other gateways were half idle. A client hedged after 1, 2 and 4 s,
each time to the next gateway of its list. If the list had a site's gateways together, those were silent too. Even in the best order, a third of the phones
lost a full second, which rules out a p99 of under 1 s.

## Options

| Option | Result |
|---|---|
| Alternate the zones in the list | Built. It also helps released phones. It is exact only for zones of equal size, and only if the app keeps the order. |
| Hedge the whole request after 0.3 s | Rejected. Every phone with a round trip above 0.3 s, and every phone during an overload, would upload twice. |
| The first connection cancels the others, as in RFC 8305 | Rejected. An overloaded gateway accepts a connection and then resets it, so the winner can fail after it has cancelled a slow but healthy attempt. |
| **A second attempt waits before each costly step while another is in that step and not overdue** | Built. Nothing is cancelled, and a slow link pays one idle TCP connection. |
| **One datagram as a probe** | Built. It counts as neither an attempt nor a loss. The window moves to the gateway that answers, and is not halved for a gateway that never answered. |

The first version still left phones waiting 3 to 10 s when the lost site had also led their shard. Gateways then answer "in progress", and the benchmark's traces showed
two mistakes: a phone moved on to the next gateway of the list although that had ignored its probe, and each such answer doubled the timeout as if it were a loss.
A phone now prefers gateways that have answered, and doubles only after a loss.

On one machine, at an eighth of the storm, that correction and other changes took the p99 while a site was silent from 1.6 to 1.2 s, and at the loss from 6.7 to 5.2 s
([one run each](national-benchmark.md)). The probe has not been timed by itself. At [full size](national-full-size.md), an overloaded leader hid its effect.

## What remains

- Phones do not learn zones from the bank, and answers do not say which gateways are down.
- A `Retry-After` still keeps a phone from all gateways, because a refusal does not say whether the gateway or the shard is busy.
- The web wallet has one origin, and depends on its load balancer.
