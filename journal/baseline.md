# The baseline

The tag `baseline` is commit `58fc71d80914`, the first that settled the default workload end to end. Versions up to 0.7.0 were
timed against it; later ones are timed against [0.7.0](national-baseline.md).

One run each on a dedicated 32-core machine, with 3 nodes, 2 gateways, 6 million wallets and the load generator on the same
machine. Every run passed every check. The crypto roofline was 114 to 118 us.

| Workload, 30 s | Uploads/s | New payments/s | p50 ms | p99 ms | Gateway CPU s | Node CPU s | Server CPU per new payment |
|---|--:|--:|--:|--:|--:|--:|--:|
| default | 60,000 | 2,861 | 15 | 31 | 77.5 | 92.7 | 1,981 us |
| default | **120,000** | 5,730 | 15 | **150** | 113.2 | 93.6 | **1,203 us** |
| default | 200,000 | 9,545 | 16 | 1,397 | 166.4 | 93.7 | 908 us |
| default | 300,000 | 14,308 | 20 | 1,779 | 252.1 | 109.8 | 843 us |
| all first copies | 60,000 | 59,541 | 25 | 612 | 357.4 | 117.2 | 265 us |
| settlement tier, 12 cores | | 681,152 | 46 | 163 | | 290.4 | 14.2 us |

Of the rates tried, 120,000 uploads/s is the highest with p99 at most 250 ms.

What these runs showed:

- Every p99 above 250 ms comes from the first one to three seconds. At 300,000 uploads/s each second from the fifth on has
  a p99 under 100 ms. The start is the problem, not the capacity.
- The nodes use 93 s of CPU whether they settle 86,000 payments or 286,000. At the settlement tier's 14 us a payment, the
  payments explain 1 to 4 s of that. The rest is a fixed cost.
- First copies cost 2.3 times the roofline: 200 us on the gateways and 65 us on the nodes.
- Set-up takes 86 to 106 s, and most of the 1,800 to 2,700 s of CPU in a run.

## Against the goals

cbc2bc3 was timed against the baseline, and 482ce0f against PostgreSQL; `docs/operation/performance.md` has the figures.

- **1.4 times the roofline: missed, at 1.58 to 1.83.** The gateways alone take 1.3 to 1.4, nearly all in the crypto calls
  ([crypto-providers.md](crypto-providers.md)). Nodes take 31 to 45 us against 13 at saturation, so what is left to gain is
  their fixed cost per log entry and per read.
- **3 times PostgreSQL: missed, at 1.6.** We had planned for its 200,000/s, and it reached 347,000/s on this machine. Our nodes
  left a third of their cores idle, and their rate varied from 172,000 to 934,000/s between seconds. One unpinned 12 s run on a
  shared 32-core machine settled 938,000/s at 11 us with the same generator, while that disk took 1.4 GB/s. So we suspect the
  disk rather than the generator's 50 ms latency target, but tested neither. Next: write fewer bytes, by leaving the payer's key
  out of the log and the archive, or by making the log's segments the archive.
