# Benchmarking the national storm

The benchmark of 0.7.0 timed packets, knew no sites, and could not be told of outside faults ([starting point](national-baseline.md)). At 36 million
wallets its set-up and final reads would have taken about 20 minutes, and each generator's file for the merge had 15 MB for 40 million uploads.

## An eighth of the storm, with a site that loses power

`bin/offpay bench --workload workloads/national-site-loss.json --gateways 3 --sites 3 --shards 6 --report report.json`, once, at `ed9bce78`, on a dedicated
32-core AMD EPYC VM with AVX2 that also ran the generator and the proxies between the sites (3.3 cores together). Every check passed; 58 payments were exempted as `gateway_loss`.

| | |
|---|---|
| Phones | 435,182, or 2,875 a second: p50 0.46 s, **p99 1.63 s**, p99.9 3.1 s, max 18.5 s. The generator's lag had a p99 of 8 ms. |
| Work | 18.4 million uploads of 9.66 million new payments, with 1.005 verifications and 1.06 signatures each; 217,418 top-ups; 355,653 handshakes |
| Time | 151.3 s for 150 s of arrivals |
| CPU | 1,529 s, 3.7 times the limit of 411 s (12.8 s on 32 cores). The limit is only cryptography: 34 us a new payment, 37 more for HPKE, 0.5 a copy, 23 a signed request, 41 an allowance and 92 a handshake. |

| | Half / 90% / last finished, s | Cores in user / kernel mode | Stages, p50 / p99 ms |
|---|--:|--:|---|
| Gateways | 151 / 151 / 151 | 3.0 / 0.7 | open queue 15 / 65, open 5 / 20, dispatch 30 / 65, shard call 100 / 250, answer 1 / 15 |
| Nodes | 150 / 150 / 150 | 5.6 / 0.8 | lookup 1 / 5, verify 10 / 45, entry queue 15 / 30, commit 30 / 65, apply 1 / 10, sign 10 / 30 |

The machine spent 33% in user mode, 8% in the kernel, 3% stolen, 1% waiting for its disk and 55% idle. It sent 222 MB/s over loopback, and its disk was 39% busy.
No server finished late: they waited for arrivals, and phones waited for timeouts.

```
  payments settled/s
     113,232 |  ..#....  .
      84,924 |  ###############......... .
      56,616 |.#######################################..........
      28,308 |##################################################
  phones' p99
   > 5000 ms |         ##
   > 2000 ms |  ##     ##
   > 1000 ms |###### ####################### # ### #
    > 500 ms |##################################################
       fault |          xxxxxxxxxxxxxxxxxxxxrrrrrr
      second  0         30        60        90        120       150
```

Each second's p99 was 1.0 s on a healthy cluster, which fits the first timeout of a lost datagram; up to 2.1 s in the first ten seconds; **6.7 s in the two seconds around the loss**;
1.6 s while the site was silent; and no higher at its return. Traces of a small run showed one cause of the peak: the shipped client repeated a datagram to the silent
gateway, with a timeout that answers in progress had doubled. `79e5cbc5` changed that after this run.

A second run, at `e923524e` on another such VM, has that change among others, and passed with 66 exemptions:

| Run | Phones/s | p50 / p99 / max, s | p99 at the loss / while silent, s | CPU / limit, s | Steal | Set-up + checks, s |
|---|--:|--:|--:|--:|--:|--:|
| `ed9bce78` | 2,875 | 0.46 / 1.63 / 18.5 | 6.7 / 1.6 | 1,529 / 411 | 3% | 220 + 84 |
| `e923524e` | 2,850 | 0.46 / 1.58 / 10.0 | 5.2 / 1.2 | 1,616 / 360 | 0% | 164 + 72 |

The p99 of the whole run meets 2 s. That of three seconds around the loss does not (5.2, 3.6 and 2.2 s), and its remaining cause was not traced.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How to silence a site without root | SIGSTOP, then SIGKILL and a start without recovery records. The kernel still completes TCP handshakes, and unsynced writes survive. | SIGKILL at once sends resets, which is the easy case. Proxies in front of every gateway would carry all phones' traffic. |
| Faults that only the merge knows | A generator hands over each late payment with its deliveries, and the merge applies the exemptions. | Whole histories are 270 bytes an upload. |
| What a phone sends | Packets, balance and statement in one message, and the top-up on its connection. It holds current versions: of 913 responses in a small run none had an identity, one had allowances, and 239 a changed deny list. | `OnlineWallet` itself blocks a thread and needs a store for each phone. It reads a balance in a message of its own, so it costs one request more than is simulated. |
| Checking a statement | Its sum is a read under check 5. | A check of each entry would not work for payees that several generators pay. |
| Payees of several generators | All but the busiest are dealt out (3 of 1.5 million stay shared), and credits to those are summed by millisecond. A simulated twelfth of the full storm, of 147 million uploads, gave a file of 1.5 MB. | Buckets of 10 ms would have loosened check 5. |
| Final balances | Every generator reads a whole snapshot from the nodes. | Ids are hashes, so no generator owns a range. The bank API would put all rows through a few gateways as JSON. |
| Servers' figures | Their `/metrics`, once a second. A scrape costs a cold server 12 to 19 ms, which the reported CPU includes and that of 0.7.0's benchmark does not. | A script on each machine |

Outside faults were tried on two generators and a local cluster, whose gateway and node were stopped for 8 s and then killed. Without `--faults` the merge failed checks 1 and 7
for 143 lost payments. With it, the merge passed and exempted those 143.

## Set-up and checks

CPU for each item in the first run, and what that predicts for `national-phones.json` on 216 server cores and 12 generators of 8. [The full size](national-full-size.md#the-benchmark-itself) then took much longer.

| Step | Seconds here | Generator, us | Servers, us | Items at full size | Predicted s | Bound by |
|---|--:|--:|--:|--:|--:|---|
| Planning and allocating | 35 | | | | 30 | One thread |
| Registering | 29 | 15 | 97 | 36 million | 32 | Servers, if half busy as here. That needs several bank gateways. |
| Funding | 26 | 10 | 157 | 19.5 million | 28 | The same |
| Issuing allowances | 134 | 169 | 426 | 18 million | 106 | Calls in flight, at 0.18 s each |
| Signing and sealing | 8 | 20 | | 78 million | 16 | Generators |
| Two snapshots, and folding the uploads twice | 52 | 1.4 a row | 8 a row | 2 x 12 x 36 million | 90 | Nodes |
| Verifying verdicts and checking | 33 | 65 | | 78 million | 60 | Generators |

That is 362 s. Two changes followed: twice as many allowance calls are in flight, and verdicts are verified while the snapshots are read.
In the second run, issuing took 67 s instead of 134, and all checks 72 s instead of 84. Registering, funding and issuing cost its servers more: 128, 279 and 466 us.
With those costs on servers that are half busy, the prediction is 30 + 43 + 50 + 78 + 14 + 90 + 10 = **315 s**. Faults that only the merge knows add a snapshot or two, of about 35 s each.
Earlier, deriving public keys by point addition took registration from 134 to 26 us of generator CPU a wallet (cold JVMs on a shared machine).

The generator and its proxies used 1.1 ms for each phone and its 40 uploads, so 25,000 phones a second need about 27 of the 96 cores.
