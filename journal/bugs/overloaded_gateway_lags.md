# An overloaded gateway fell seconds behind with its answers and its dates

`overloaded_gateway_lags`. Found by a model, tracing [overload histories](../recorded-histories.md#overload) with a build that logged each attempt.

**Symptom.** At ten times the capacity, 1,732 payments were neither answered nor spooled 3 s after their gateway had read them, and were lost when it was killed. At five times, 5 payments
that were sent 0.16 to 0.33 s before their deadline were decided after 157 s.

**Cause.** One thread refuses, spools and times all uploads. With a sixth of a core, it fell behind the threads that read them, until it held 21,000 and checked them every few seconds. Most were
datagrams, which have three packets each. The 5 payments were probably read after their deadline, and so withheld; they settled when their refused copies were replayed.

**Fix.** While that thread is 0.2 s behind during an overload, datagrams are refused before they reach it. It also skips the uploads that only wait for their append. An overloaded gateway dates
every upload 1 s before its reading; a longer delay counts as [a pause](paused_gateway_expires_timely_upload.md) only if the whole process stalls.

**Other options.** Leaving the datagrams unread would discard nothing that was read, but their phones would get no `Retry-After`, and would add HTTPS requests. That was not built.
Backdating for 30 s after a refusal delayed expiry beyond the limit of the flow-control simulation; it now lasts 3 s.

**Result.** With the refusals alone, the benchmark's violations at ten times the capacity fell from 13,198 to 33, in one run each on a shared machine.

**Tests.** `PacketPipelineTest.isLagging_*` and `ArrivalTimeEstimatorTest.findEarliestArrivalNanos_overload_*` failed with the limits taken out.

**Cost.** Those datagrams' packets are not kept, as with a full budget (`refused_packets_discarded`); their phones are told. During an overload, a payment up to 1 s late settles from its escrow.
