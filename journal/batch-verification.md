# Batch verification of P-256

In 0.4.0 the payer's signature cost 50 to 60 us of a payment's 150, and it is the largest term once tickets replace HPKE.
A prototype on the Vector API took 17 to 20 us. This entry records how that became 6 to 8.

Figures are thread CPU on JDK 17 and a shared AMD EPYC machine at 3.2 GHz with AVX-512, under other load. A busy sibling thread
slows a core by up to 2x, so unless stated a figure is the best round of a run. Intel processors were not measured.

## Limbs

A C loop measured 0.11 ns for each 512-bit operation in a mixed stream, and 0.18 ns for multiplications alone. The Vector API reaches
neither IFMA nor a high multiplication. One Montgomery multiplication of eight elements:

| Representation | Vector operations | Measured, ns |
|---|--:|--:|
| 9 x 29 bits in longs (the prototype), four methods | about 270 | 62 |
| 11 x 24 bits in doubles with FMA, three methods | about 250 | 241 |
| 5 x 52 bits, each column summed in wrapping longs and in doubles | about 200 | 32 in that run, 29 in later ones |
| The same, with the carry chain reordered | about 200 | 26.7 |
| Also m * 2^44 split by shifts (chosen) | about 210 | 26.1 |

The doubles' figure is far above their operation count, so C2 probably failed to vectorize part of them. We did not pursue it: the count alone loses.
Five limbs also halve the memory of a point. A square takes 22 ns.

No gain, or too little:

- Two squares interleaved in one method took 53 ns against 2 x 24. The guess that latency was the whole limit was wrong.
- Arrays aligned to 64 bytes made the second half of an addition 7% faster, but need `ObjectAlignmentInBytes=64` for the whole heap.
- Running each step of an addition over eight vectors before the next step: 3 to 4%.

## Algorithm

Both candidates use affine additions with a shared inversion, at 5 multiplications and a square each. For Pippenger's method we built the bucket
accumulation, and scaled its time by the additions that the bucket sums need. One run, without square roots, scalars and the final doublings:

| | Additions for each signature | us |
|---|--:|--:|
| Straus, 4-bit odd digits, 512 signatures | 113 | 6.0 |
| Pippenger, 64 signatures | 91 | 7.5 |
| Pippenger, 256 | 65 | 5.6 |
| Pippenger, 512 | 61 | 6.0 |
| Pippenger, 2,048 | 48 | 4.9 |

Pippenger needs half the additions, but moves every operand and result between lanes with scalar code. Straus's table of eight multiples is one
vector, so a lookup is one permutation. Pippenger's gain needs one sum over 2,048 signatures, and with 0.1% forged, 87% of those fail. Straus costs the same for
any group size, so it evaluates eight groups at once and a failure recomputes only an eighth.

A recurring key makes equal points likely, which affine addition cannot add. Masks for doubling and infinity would slow every addition,
and merging the scalars of a key would defeat the search for failures. Adding a random bG to each key costs one addition in 113.

## Roofline

A signature takes 113 additions and a square root: about 575 multiplications and 370 squares, which at eight to a vector is
23,000 vector operations. At 0.11 ns that is 2.6 us, or 8,200 cycles; the kernels at their measured speed take 2.9. The whole takes 5.9:

| Part | us |
|---|--:|
| Square root and curve checks | 1.0 |
| SHA-256, random bits and scalars | 0.6 |
| Tables | 1.0 |
| Sums, inversions and doublings (the remainder) | 3.3 |

The half above the roofline is additions, lookups and copies through memory, none over 5% in a profile. Sending R's whole y would save 1 us and cost 32 bytes a packet.

## Batch size and failures

One run through `SignatureBatch`, at a load average of 35; the library took 52 (best) and 56 (mean).

| Signatures | Forged | Best, us | Mean, us |
|--:|--:|--:|--:|
| 16 | 0.1% | 18.5 | 19.0 |
| 32 | 0.1% | 13.0 | 13.5 |
| 64 | 0.1% | 10.2 | 11.7 |
| 128 | 0.1% | 7.4 | 8.8 |
| 256 | 0.1% | 6.8 | 8.2 |
| 512 | 0.1% | 7.6 | 8.1 |
| 2,048, as four of 512 | 0.1% | 7.4 | 8.2 |
| 64 | 2% | 12.1 | 14.9 |
| 512 | 2% | 17.0 | 21.8 |
| 512 | 20% | 37 | 45 |
| 512 | all | 58, 56 | 71, 66 |
| The library, between those two | all | 58 | 71 |

So 30 gateways, with batches of 64 to 128, lose 1 to 3 us against 2 gateways. A capacity of 1,024 took 8.0 us against 6.9 for 512.
Smaller batches would save 5 us at 2% forged, which is too rare a load to earn a second control loop.

The first design switched on the failure rate. But the library cannot see a wrong hint, and a rate says nothing about deoptimized code.
`BatchBudget` counts CPU time saved instead, which covers all three causes.

AVX2 uses the library. It has no 64-bit multiplication, and the prototype gained nothing there.

## The compiler

- The gateway's `MaxInlineLevel=4` made a multiplication take 148 ns, and `PerMethodTrapLimit=0` 93 ns. Both had to go.
- Some runs were half as fast and allocated 22 kB for each signature. The first guess was inlining depth in the small addition methods;
  unrolling them did not cure it. The compilation log showed one `mul` emulated, at the point where C2 starts to defer inlining in a long method.
  `IncrementalInlineForceCleanup` took a configuration from failing in all of 8 runs to none of 3.
- In the interpreter a signature takes up to 12 ms, hence the background warm-up: 3.5 s, and 5 s of CPU.
- javac 17 cannot suppress its warning about the incubator module, so warnings fail this module's build on JDK 25 only.

## The rest of a worker's path

Opening, verifying and signing in batches of 200 allocated 4.7 kB a payment. Reusing the scalar multiplier's columns and inverting without `BigInteger`
made that 2.7 kB. With a new key for each packet, AES-GCM took 0.82 us in Conscrypt, 1.04 in Corretto and 2.24 in the JDK, so it moved to Conscrypt.

Together they took the path from 18.0-19.7 to 17.5-19.2 us, 0.5 us in each of four pairs of medians. Separate processes were too noisy to show even the sign,
so both versions alternated in one JVM. Beside the signature (8 to 12 us) and the batch, the rest of opening takes 0.7 us and the payee's MAC 0.35.

## AVX2 after all

The final benchmark gained only 1.5 times, on machines that ran no batches. C2 does emulate a 64-bit multiplication on AVX2 in a few instructions; what
it lacks is the conversion of longs to doubles. Two biased halves give the same doubles, so the kernels and their proof stay, and run twice on four lanes.
Best second of several runs, in us per signature in batches of 256, on the AVX-512 machine with and without `-XX:UseAVX=2`. The library takes 51.

| Conversion | AVX-512 | AVX2 |
|---|--:|--:|
| Before | 7.2 | |
| Helpers that return vectors, forced inline: the vectors were still allocated | 20 | 47 |
| Written out in 17 places | 6.5 | 21 |
| One helper that fills an array | 8.9 | 23 |
| That helper on AVX2 alone (kept) | 7.1 | 23 |

On a dedicated 32-core machine without AVX-512, at 100,000 first copies/s for 15 s with 55,000 wallets, `fc572876` took 80.4, 76.4 and 77.0 us of server CPU,
alternating with 181.1, 152.5 and 168.0 for 0.4.0. The roofline fell from 75 to 39 us. Against 0.4.0, p50 rose from 73 to 99 ms and p99 from 140 to 167 ms.
A kernel with fused multiply-adds alone would avoid the emulated multiplication.

`ScalarArithmetic` converts its operands again for each row. Converting them once needed two more arrays and gained nothing measurable on a noisy machine:
8.3 to 10.4 us against 7.5 to 11.7 with AVX-512, and 23 to 41 against 27 to 41 with AVX2. It was dropped.

## A kernel for AVX2

Release 0.5.0 took 26 us a signature on the dedicated 32-core machine (AMD Zen 3, AVX2 alone), because C2 emulates each 64-bit multiplication with eight
instructions. Unless stated, the figures from here on are from that machine, with JDK 17, as the best round of a run.

Six signed limbs of 48 bits in doubles need only fused multiply-adds and additions. A chain of FMAs from a bias sums the high parts of a column, and a second FMA
for each product recovers what was rounded off: four operations a product. Radix 2^48 makes the prime (-1, 0, 1, 0, 1 - 2^32, 2^16). The Montgomery quotient is then the
unreduced column itself, so there is no carry chain, and the 32 spare bits of 2^288 absorb the larger quotient. A multiplication is 228 vector operations and a square 175.
At four a cycle that would be 18 and 14 ns. Nanoseconds for four elements:

| Kernel | Multiplication | Square |
|---|--:|--:|
| 11 x 24 bits with exact products, as a loop over rows / unrolled | 62 / 60 | |
| 6 x 48 bits, product and reduction as two methods that share the reduction | 54 | 39 |
| 6 x 48 bits, by rows, as a loop / unrolled | 44 / 52 | |
| 6 x 48 bits, by columns | 41 to 44 | 28 |
| The same on JDK 25 | 41, against 44 in that run | 29, against 32 |
| The same without the Vector API's bounds checks (chosen) | 35 | 26 |
| Also the two reduction products under one rounding, 10 instructions fewer | 38 | 29 |
| The same as chosen, but adding the quotients first | 45 | 29 |

The guess that the operation count decides was wrong. C2 emits 490 instructions for the 228 operations: its FMA overwrites the addend, which costs a move for each
product, and 16 registers cause 130 spills and reloads. The order of the statements matters more than their number. A bounds check before the first load, so that
the others are redundant, gained 1 ns of the 9. `OptoScheduling` helped one variant and cost the whole verifier 5%.

The kernel also replaced the one for AVX-512, where it takes 24 ns against about 26 on a shared machine. A vector is now as wide as a register,
so the code for half vectors and for converting limbs is gone.

## Tables over six points

With the kernel at 9 ns an element, Straus's 113 additions would still cost 8 us. Additions for each signature, computed, in a batch of 256 with 0.1% forged:

| Method | Sums and tables | Doublings, as additions | Finding forgeries | Total |
|---|--:|--:|--:|--:|
| Straus, odd multiples up to 15 of each point | 113 | 5 | 9 | 127 |
| Pippenger over the whole batch, with bisection | 64 | 10 | 36 | 110 |
| Pippenger over four groups | 85 | 5 | 17 | 107 |
| Pippenger, with a weighted second sum that locates one forgery | 64 | 5 | 24 | 93 |
| Straus, signed sums of six points (built) | 77 | 6 | 14 | 97 |

A table of the 32 sums P0 ± P1 ± ... ± P5 costs 44 additions for six points, and one lookup covers a bit of six scalars. A sum and its difference share their
denominator. Like Straus's method before, it costs the same for any group size, and needs no sorting and no scattered writes. Seven points would save 3 additions.

- The smallest group is now a block of six, so a forgery sends five valid signatures to the library.
- Every bit position has a point, so the chain of doublings has 256 additions instead of 64. Two co-Z additions compute 2P + Q in 18 multiplications,
  and the doubling formula went. Merging positions in affine coordinates first would cost 13 multiplications to save 11.
- The first version failed its self-test now and then. In a single block the two top positions have the same point once in 32 times, and (Q + P) + P
  cannot add equal points. The chain now starts at G.
- Nonce points are blinded too, because two copies of a packet can share a block.

Microseconds a signature, each row adding to the one above. The library takes 59.

| | 8 | 16 | 64 | 128 | 256 | 384 | 384, 0.1% forged | 384, 2% forged (median) |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.5.0 | 94 | 59 | 33 | 29 | 26.6 | 25.8 | 27.9 | 61 |
| The new kernel and tables | 47 | 26 | 15.0 | 13.5 | 12.4 | 12.0 | 13.6 | 36 |
| No bounds checks | 41 | 23 | 13.6 | 12.3 | 11.3 | 11.0 | 12.4 | 33 |
| Each step over 8 additions, and over all square roots | 41 | 23 | 13.3 | 12.0 | 11.0 | 10.7 | 12.1 | 32 |

JDK 25 gained 1.4 us on the second row. With `ObjectAlignmentInBytes=32` and two elements of padding, no vector crosses a cache line ("Align the limbs' vectors
to 32 bytes"). That took 10.1 and 10.3 us against 10.6 and 10.9, but made the objects of even this path a fifth larger, and the option applies to the whole
gateway. It went in "Leave the limbs' vectors unaligned".

The roofline is 410 multiplications and 340 squares, or 3.1 us at four operations a cycle. The kernels at their measured speed take 5.8 us of the 10.7.

A profile of a gateway at 100,000 first copies/s on two gateways, while the host was busy, in us for each payment:

| | In the gateway | On an idle core |
|---|--:|--:|
| Batches, with 0.1% forged | 18.5 | 12.1 |
| Receipts | 14.9 | 9.8 |
| The library: HPKE packets, failed blocks and rechecks | 2.5 | 1.6 |
| Opening packets | 2.8 | 1.8 |

Every part is 1.5 times slower, including the library's signature, which needs almost no memory. So the cause is the sibling thread of crypto-providers.md, and not
cache misses. Compilation took 0.3 us and collection 0.1.

## Many forgeries

One run each on the dedicated machine, at 50,000 uploads/s for 10 s. Microseconds of gateways and nodes for each upload:

| | 0.4.0 | Now |
|---|--:|--:|
| The default mix | 169 + 37 | 51 + 20 |
| 2% forged | | 80 + 24 |
| 95% forged | 161 + 25 | 107 + 17 |
| HPKE alone | 169 + 37 | 156 + 24 |

At 2% the gain was just under twofold. Nearly every group of 16 blocks then fails, so its evaluation is wasted. A batch that follows one with two failed blocks now starts
with groups of four. Medians at 2% forged on a busy shared machine, in us a signature, side by side:

| | 0.5.0 | Groups of 16 blocks (AVX2) or 8 | Of 4 (kept) | Of 1 |
|---|--:|--:|--:|--:|
| AVX2 | 63 | 37 | 27 | 27 |
| AVX-512 | 17 | 24 | 24 | 23 |

With AVX-512 this load is slower than in 0.5.0, as are batches of 16 (20 against 16 us), because of the five valid signatures of a failed block and the longer chain of
doublings. Verifying a failed block only up to its first forgery, and batching the rest again, should save 2 us at 2% and nothing at 0.1%. It was not built.

## Requests in the packets' batches

A gateway gets 300 to 1,000 signed requests a second, or 10 to 50 for each dispatch. Alone they cost 15 to 40 us each, and in a batch of packets 11.
So a batch of packets takes the requests that are waiting. But anyone can send a bad request, and each costs its batch about 1 ms. A lane for requests alone would leave
three for packets. Instead, a request that the equation does not accept suspends the joining for 250 ms, in which requests form their own batches as before.
The first choice was a second. But a forged packet in the same block also causes a suspension, which at 0.1% forged and 25,000 packets a second would cover a sixth of the time.

The first version verified every request before the next dispatch. Packets start 15 ms before it, so the requests of those 15 ms formed tiny batches, which went to the library
and took 5% of a gateway in a storm of synchronizing phones. A request that waits for its own packets now waits for their batch.
In one round of 6 s at 400 phones a second for each gateway, 43% of the signatures then joined packets, 17% formed their own batch, and 40% went to the library: 22% while
dispatches were not paced, and 18% as leftovers. Half of the requests had only cached packets, and do not wait for a later batch, which would delay some by 100 ms.

## Giving up

Without FMA, `Math.fma` computes in `BigDecimal`. The warm-up ran into its limit of 60 s of CPU, and the gateway's readiness waited for it. That flag is now checked, but a list
of causes is never complete. So the warm-up also ends when the compiler has been idle for 4 s of the warm-up's CPU time and rounds are still slow. Seconds until the verifier
gave up, on a shared machine: 1.2 without FMA, 6.7 with `CompilationMode=quick-only`, and 18 with `-XX:-EnableVectorSupport`. On one core it still became active, in 6.6 s.
