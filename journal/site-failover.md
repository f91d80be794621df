# Leaving a silent site or a slow gateway

**Decision:** gateways probe each other and tell phones which to avoid. A silent phone asks another site for that advice, which is cheap, and repeats its upload early only if the advice
names its gateway. A refusal holds it back from one gateway or from all, as the refusal says. [sync.md](../docs/integration/sync.md#choosing-a-gateway) has the rules.

## Problem

At 10,000 phones a second, a silent site held each second's p99 at 4 to 6 s in 0.7.0, though the other gateways were half idle. A client hedged after 1, 2 and 4 s, each time to the next
gateway of its list. One crowded gateway of three took p99 from 0.6 to 15 s, because its `Retry-After` kept phones from the idle ones.

A first version alternated the zones in the list, and sent one probe after 0.3 s. At an eighth of the storm, that and other changes took the p99 while a site was silent from 1.6 to 1.2 s,
and at the loss from 6.7 to 5.2 s ([one run each](national-benchmark.md)). Its traces had shown two mistakes: a phone moved on to a gateway that had ignored its probe, and each
"in progress" doubled the timeout as if it were a loss. Reading the client then gave three more causes:

1. **The 5.2 s were the allowance for slow links.** A request that was in flight waited 1 s, plus 1 s for each 4 kB beyond 8 KiB. For 76 packets that is 5.1 s.
2. **Every phone met the bad gateway,** because its datagrams were spread over up to four by payment id. Since payments are [verified once](verify-once.md), that saves no verification, so it is gone.
3. **The next site in the list got all of the lost site's phones,** so twice its load, while the third got none. A phone now draws among equals. This was found by reading, and not timed.

## Options

A phone in a storm makes one or two calls and knows nothing recent. So a budget of its own limits little, and advice in an answer comes too late for its first attempt.

| Option | Result |
|---|---|
| Hedge the whole request after 0.3 s | Rejected. Every phone with a round trip above 0.3 s, and every phone during an overload, would upload twice. |
| The same, with a token bucket in each phone, as in gRPC | Kept only as a second limit, for long-lived clients. A million fresh phones have a million full buckets. |
| Mark the hedge, and let a busy gateway drop it | Rejected. A packet that has arrived must be kept, so the hedge would still cost the overflow log and its replay. |
| Estimate the link's speed from the handshake, to shorten the allowance | Rejected. A slow gateway also has a slow handshake, and the uplink is not measured. |
| The first connection cancels the others, as in RFC 8305 | Rejected. An overloaded gateway accepts a connection and then resets it, so the winner can fail after it has cancelled a slow but healthy attempt. |
| **A second attempt waits before each costly step while another is in that step and not overdue** | Built. Nothing is cancelled, and a slow link pays one idle TCP connection. |
| **Ask another site who is down or busy, and hedge only then** | Built. "Busy" is relative to the median and covers at most a third, so a general overload names nobody. Its cost is then one handshake for a phone on HTTPS, and one empty datagram on UDP. |
| Only repeat the first datagram, after 0.3 s | Kept as the fallback. Its answer waits for a shard, so the window moved after 0.5 s. The empty request at 0.1 s moves it after one round trip. |
| Learn the gateways' health through the nodes | Rejected. It misses a gateway whose public port is slow, and needs a leader just when leaders change. Probes on the phones' own UDP port need no new port or credential. |
| Let the list add URLs to an app | Rejected. It is unsigned, so one stolen gateway could keep phones for good. The web wallet does take URLs from it, but only those in its page's security policy. |

## Measurements

All are single runs on three cores of a busy shared machine, which also ran the generator, so they are rough. Other changes landed between the runs.

**A silent site.** `national-site-loss.json` cut to 40,000 wallets and 75 phones a second for 60 s, with three sites and a loss of 30 s. The cores were 70 to 90% busy.
With 75 phones, a second's p99 is its slowest phone, so the table gives the median of those. Every run passed all checks.

| Phones' latency, s | p50 / p99 of the run | Worst second at the loss | Median second: healthy / silent | Silent seconds over 1 s, of 25 | Handshakes |
|---|--:|--:|--:|--:|--:|
| Before (`dd792d3c`) | 0.42 / 1.51 | 4.7 | 1.01 / 1.24 | 25 | 3,781 |
| With advice, beside a test suite on the same cores | 0.29 / 1.39 | 2.7 | 0.95 / 1.26 | 22 | 4,051 |
| With the empty request on UDP | 0.25 / 1.31 | 3.3 | 0.90 / 0.96 | 11 | 3,981 |
| With the new intake (`f3ca49b3`) | 0.27 / 1.25 | 2.1 | 0.93 / 0.98 | 8 | 3,978 |

The lower p50 is mostly that of the top-up, which moved into the synchronization. I expected advice alone to cure the silent seconds, and it did not: by reading, the slowest phones are those
with over 30 packets in datagrams, which need two or three windows, often lose one datagram, and then read their balance. The probe's half second came on top of that.

The run's p99 meets 2 s, and the loss costs about two slow seconds. **That each second then stays under 1 s is not shown:** a silent site adds only 0.05 s, but the healthy tail is already 0.9 s here.
Sending those phones over HTTPS would shorten it, and was not built, because a connection costs [far more than their datagrams](phone-cost.md). The site's return came too late in these runs to be judged.

**A gateway at a tenth of its speed,** stopped for 90 ms of every 100, with 2,000 uploads a second:

| Servers | Phones | Uploads' p50 / p99 / max, s |
|---|---|--:|
| 0.7.0 | 0.7.0 | 0.10 / 0.86 / 1.12 |
| New | 0.7.0 | 0.09 / 0.38 / 0.43 |
| New | New | 0.10 / 0.34 / 0.43 |

The slow gateway kept up with its third in each run, because three cores cannot offer more load. So this shows that neither kind of phone is worse off, but not the saturated case
that cost 15 s. Only unit tests cover the refusals that decide that case.

Stopped for 1.8 s of every 2 instead, on the new servers, new phones had a p99 of 0.44 s (max 1.31) and those of 0.7.0 one of 1.09 s (max 1.18).

## Load balancers

| Question | Chosen | Rejected |
|---|---|---|
| Is a gateway that reaches no shard ready? | Only if most public gateways that have ever answered its probes reach none | Always unready: in an outage of the ledger the balancer would have no gateway, and packets that could have been kept would stay on phones. Counting all gateways did just that where a firewall dropped the probes. |
| How long to drain | 10 s, and only if `/ready` has been polled with the probe token. HAProxy's defaults need 6 s. | Always: each restart without a balancer would take 10 s longer. Three observed intervals: several balancers make the interval look short. |
| The PROXY protocol | Detected by its first byte, and discarded | A setting with trusted addresses. Nothing depends on a client's address any more, so a forged header gains nothing. |
| Where the balancer's name lives | Each gateway's entry in the topology | An option of `tls renew`: enrolment links, the list for phones and added gateways need it too. |
| A retry behind one URL | The client drops its idle connections after a server error | `Connection: close` from the gateway, which cannot tell whether the error is its own |

## What remains

- Released phones get none of this, and still depend on the order of their list.
- Behind one balancer for all gateways, advice cannot name a URL, so phones depend on its health checks. One for each site works.
- An installed web wallet keeps the security policy of its release, so it uses a gateway that was added later only after the next update.
- Gateway ids that are equal modulo 64 share a bit of the advice.
- The probes try only the first address of a peer's name.
