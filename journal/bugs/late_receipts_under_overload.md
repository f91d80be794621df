# Payments settled after more than 30 s under overload (receipts still can)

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

**Trace.** A build of the generator that logged every attempt ran 110,000 uploads/s for 9 s, with slow disks for 23 s. 73 requests got their receipts over 30 s after delivery:

| First attempt that was sent whole and not refused | Also decided late | Decided in time |
|---|---|---|
| HTTPS, cancelled by the client when another attempt was answered | 35 | 30 |
| A datagram that was answered as in progress | 0 | 8 |

That run also failed check 7: payments of hang-ups were missing from the ledger 30 s after their upload. So the earlier guess, refused datagrams, was wrong.

**Cause of the late decisions.** A refusal and a disconnect cross. The gateway refused a client that it still saw as connected, and put the packets into `refused`, which waits for the end of the overload. The client closed without reading that answer.

**Fix.** A connection remembers its refusal for 5 s. If it ends before another request, the packets go to `unopened` as a hang-up's do, and count toward closing new connections. A client that reads its refusal and then closes gets that priority too. Telling the two apart by a reset was rejected on paper, because a TLS close arrives before the reset, and some clients drain their socket first.

**Result.** The same run then had no late decision and passed check 7, and 32 requests got a late receipt. Tests: `UploadHandlerTest.post_clientLeavesAfterRefusal_hasPriorityOfHangUpUnlessItSentAnotherRequest`, `UnconfirmedRefusalsTest`.

An independent run of `tools/history-check/run_overload.py` at 10 times capacity had about 29,000 late hang-ups before the fix and none after it. Four requests that their client abandoned were still decided after 34 to 35 s. They were not traced; a close after the 5 s, or the limit of memory, would explain them.
[Later traces](../recorded-histories.md#after-tracing-every-attempt) found other causes of late decisions, and ended them.

**What remains.** A phone whose payment has settled can be refused when it returns for the receipt, with a `Retry-After` of up to 25 s. Unless it has the verdict cached, a gateway must open the packet and ask its shard to tell it from a new one, and those are the resources that it lacks. A refusal that is lost in a datagram, or on a link that dies silently, also still leaves its packets in `refused`.

**Cost.** Up to 16 MiB of heap for each event loop, at most 1/64 of the heap. Disks with capped throughput were not run.
