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
