# Payments settle after more than 30 s under overload (open)

Known bugs 1 and 8. Runs of release 0.6.0 and earlier failed the benchmark's 30 s check far above capacity, or with capped disks. Nobody had read the decision times.

**Reproduction.** `offpay bench` ran three nodes and two gateways on three cores of a shared machine, with 30% datagrams and 10% hang-ups, after the fixes to packet ownership.

| Load | Fault | Result |
|---|---|---|
| 30,000 uploads/s for 12 s; 11,395/s were served | Two nodes paused for 4 s | Passed |
| 80,000 uploads/s for 8 s | Fsyncs of 600 ms on all nodes for 20 s | 112 late receipts |
| The same again | The same | 160 late receipts; 155 were also *decided* late, by up to 34.9 s |

The failing workload:

```json
{"name":"small-overload-slow-disk","wallet_count":20000,"payer_count":15000,"payee_count":200,"copies":{"min":1,"max":1},"hpke_fraction":0.3,"datagram_fraction":0.3,"balance_reads_per_s":20,"allowance_issues_per_s":2,"uplink":{"hangup_fraction":0.1},
"phases":[{"duration_s":8,"uploads_per_s":80000},{"duration_s":15,"uploads_per_s":1000}],"faults":[{"at_s":1,"action":"slow_disk","target":"node","count":3,"duration_s":20}]}
```

So the check does not merely time slow answers. 640,000 payments arrived in 8 s, and the cluster needed over 40 s for them.

**Likely cause, not confirmed.** The benchmark counts a refused datagram or an unanswered attempt as delivered, and a refused packet waits for spare capacity or for its phone.
The late payments were not traced to their attempts.

**Attempt.** [Keeping refused packets](bug-overload_drops_delivered_packets.md) ends their loss, but not their delay. No order of work settles more than 30 s of capacity within 30 s,
so if every packet that reaches a gateway counts as delivered, only more capacity helps. Disks with capped throughput were not run.
