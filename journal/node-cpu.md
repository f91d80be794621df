# Node CPU per payment

## Problem

At 60,000 first copies a second, the three nodes took 17 to 19 us per payment, against a budget of 10. The profile is flat. Its
largest part was the JIT compiler, at 10 to 22%, although the benchmark's set-up had run before the storm.

All figures below are thread CPU times from a shared 32-core machine with a load average of 100 to 180. Versions ran side by side on the same
cores, once each. Contention inflates every time, so only the ratios carry over. The budget was not shown to be met.

## A warm-up through the real replica

The warm-up called a bare ledger, and sent queries over TLS. Most of what compiled during a storm runs once for each log entry or
message, as [node-jvm.md](node-jvm.md) had found. The warm-up now runs a throwaway shard of two real replicas, which replicate over
loopback TLS. Each of its 56 rounds has registrations, allowances, a batch, 128 lone payments, copies, conflicts, overspends and reads, and every
eighth a cut and an audit. Lone payments matter because they do not linger: they give 7,000 entries, and C2's threshold is 5,000 calls.

CPU seconds of three nodes in 29 s at 30,000 first copies/s with 100,000 payers. The new side also had all changes of the next section:

| Threads | Before | After |
|---|--:|--:|
| Compilers | 6.8 | 1.9 |
| Apply | 4.8 | 3.7 |
| Network | 5.1 | 4.2 |
| Raft log | 2.1 | 1.7 |
| All | 25.9 | 18.3 |

The benchmark reported 29.8 and 21.6 us per payment. The gateways, whose code was the same, differed by 10% in the same direction, so
only the compilers' part is certain: 26% of the nodes' CPU before, and 10% after.

A node that has already been through a storm gains nothing. The price is a later `/ready`: on that overloaded machine the cluster started
in 85 s instead of 51, with the time limit lifted. The limit is now 30 s instead of 10. A node that restarts during a storm stops warming up after
50,000 real payments, and the throwaway log is neither synced nor written with direct I/O, so that it does not compete with the catch-up.

One node still made 109 optimizing compilations: request validation, the verdict cache, transfers between shards, syncs and recovery records.
A node's certificate may not call the payment service, and a warm-up is no reason to change that.

## Smaller changes

A harness applied 200,000 payments of 100,000 payers to one ledger on disk, then took a cut, six times. These are the last four times.

| Change | Before | After | Decision |
|---|--:|--:|---|
| Keys, usage rows and feed records without a `ByteBuffer`, and a credited account overwritten in its generation: bytes allocated per payment | 453 | 293 | Kept; measured only together. The time to apply a payment did not change. |
| The same: ms for which a cut holds the apply thread | 54, 42, 38, 13 | 14, 73, 12, 11; again 12, 10, 14, 11 | The old code reached that speed only at its sixth cut. The 73 is unexplained. |
| Rows passed to the table file in direct buffers: ms per cut | 101, 107, 246, 171 | 82, 95, 203, 185 | Dropped. JNI checks each buffer's class, which costs what the copy did. |
| Allowances and their windows prefetched in two passes: median ns per lookup among 400,000, in a harness of its own | 201 | 180 | Kept |
| A further pass without branches over the hash slots | 180 | 183 | Dropped |
| A cache of 16,384 point reads in front of RocksDB: share of row reads in the nodes' profile without the compilers, at 2,000 balance reads and 200 allowances a second | 13.5% | 12.8% | Dropped. The query threads gained nothing, probably because the repeated reads were the cheap ones. |

## The verdict cache

Each lookup took its stripe's lock and then missed the CPU's cache two to four times in a row. A request now reads its slots and entries first,
without locks. Alternating in one process, with 100 digests a request among 400,000, the medians of five rounds were 889 and 596 ns for a hit, and 277 and 194 for a miss.
Those lookups were 2 to 4% of the nodes' profile with copies.

## Wrong guess

We suspected that RocksDB's Java binding makes a lookup of an absent key expensive, by a C++ exception. It takes 0.5 to 0.7 us, against 4.5 for
a present key, and `multiGet` is slower for both. In the profile, a lookup's time is spread over the block cache and the binary searches.

## A storm's fixed cost (0.6.0)

3 nodes and 4 gateways on a 32-core test VM, with 2,600 new payments, 19,000 uploads and 600 reads a second, one run each. A wake-up cost 70 to 300 us there.

| Build | Nodes, ms/s | Wake-ups/s | Upload p50/p99 ms |
|---|--:|--:|--:|
| 0.5.0 | 808 | 2,944 | 75/115 |
| 0.5.0 with C1 only | 890 | 2,856 | 77/119 |
| No shared cache; recent copies on the network thread; queries on the apply thread; one write for each entry | 649 | 2,399 | 72/108 |
| The same with a period of 100 ms instead of 60 | 561 | 1,866 | 95/151 |

The changes of the third row were measured only together. The period became 90 ms. A balance read then took 175 ms at p50, so it now asks all shards in
one round: 75 ms, on another VM. Merged Raft timers took the callback threads from 100 wake-ups a second to 16; their CPU was not measured by itself.
The budgets of 0.15 core here and 8 us at 100,000 first copies/s were not reached; 0.5.0 took 16.4 us on this VM, and the new build was not run at that rate.
The rest is flat: Raft's messages 19%, client frames 15%, applying and queries 14%, log writes 14%, the compiler 10%. Zero-filling new log segments would save about 4%.
