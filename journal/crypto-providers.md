# Cryptography providers

A new payment costs a gateway one X25519, one P-256 verification and one Ed25519 signature: over two thirds of all
server CPU. The question was which library to call, and how.

Thread CPU time in microseconds, JDK 17, a shared 32-core machine, two runs (the second at a load average of 70):

| | Corretto 2.5.0 | Conscrypt 2.9.0 | Other |
|---|---|---|---|
| P-256 verify, key already imported | 74 / 69 | 68 / 79 | `openssl speed` (3.0): 98 / 67 |
| Import the key, verify | 71 / 75 | 84 / 80 | |
| The same, then `destroy()` | 76 / 67 | not offered | |
| The same, with `getInstance` each time | 76 / 86 | 85 / 75 | |
| Ed25519 sign, engine kept | **12 / 11** | 20 / 26 | OpenSSL: 62 / 45 |
| Ed25519 sign, new engine each time | 18 | 40 | |
| X25519 | not exposed | **35 / 34** | Bouncy Castle: 90 / 119; OpenSSL: 52 / 37 |

Chosen at first: Corretto for signatures, Conscrypt for X25519, one engine per thread, and `destroy()` after each verification so
that no handle waits for the collector.

Wrong guesses and dead ends:

- A cache of imported payer keys. The import is 3% of a verification in profiles, below the noise above, and 400,000
  payers would hold as many native handles. Not built.
- Calling AWS-LC directly. Corretto's library contains an X25519 but exports only its JNI entry points. The system's
  OpenSSL is no faster.
- Native AES-GCM for HPKE. All of HPKE apart from X25519 costs 2.4-3.7 us with the JDK, depending on inlining, and 2.9 us
  with Conscrypt's cipher. The JDK's HMAC (0.43 us) beats both providers' (0.98 and 4.6).
- One signature over a Merkle tree of receipts would save 10%, but gateways form different batches, so copies would
  get different receipts. Batch ECDSA verification would need our own curve code.

## X25519 from Corretto after all

The second dead end above was a wrong conclusion. Corretto 2.5.0, the latest release, registers no X25519 service, but the private
JNI methods behind its ECDH take any AWS-LC key type. `CorrettoAgreement` calls four of them by reflection (2a7b1f6).

| Microseconds | Conscrypt | Corretto |
|---|---|---|
| X25519 alone, a shared 32-core machine, medians of two runs | 42, 42 | 35, 32 |
| Crypto threads at 30,000 payments/s, two gateways of one run | 141.5 | 132.7 |
| Roofline, a dedicated 32-core machine, three runs | 115-117 | 107-109 |

The price is a dependency on private methods of a pinned version. If they are missing, Conscrypt is used and a test fails.
Corretto's main branch has a public X25519, which should replace this when it is released.

Not built:

- Corretto's AES-GCM for HPKE: 0.6 against the JDK's 1.3 us, too little to extend the protocol's provider interface.
  It was built later (`23cff66`): with the gateway's inlining limits, a loop over new keys takes 0.8 against 1.9 us.
- P-256 through the same private methods. The JCA layer and the DER conversion are 1.5% of a gateway.
- Multi-buffer AVX-512 code (Intel's `crypto_mb`). We found no Java, Debian 12 or conda-forge package of it, so it was not measured.

### Removed again in 0.5.0

With sealing tickets, X25519 is a fallback, so the private methods no longer earn their risk. On a busy core Conscrypt takes 47-48 us against 36-37.
With HPKE packets alone at 8,000 payments/s, gateway and node together took 188 us a payment against 182 for 0.4.0.
That is one run of each, side by side on an overloaded machine.

## Agreement

`ProviderAgreementTest` compares the providers on reduced `r`, high and out-of-range `s`, the point at infinity, hybrid,
compressed and unreduced points, and low-order X25519 points. The native Ed25519 verifier is used only for prime-order
keys and only to accept; Bouncy Castle decides whatever it refuses.

## The roofline, and why the same calls are slower under load

`CryptoRoofline` reports the fastest of 50 rounds on one thread of an otherwise idle cluster. At 60,000 payments/s the crypto
threads took 151-162 us a payment against a roofline of 115. The suspects were contention inside the libraries, the clock
rate, wake-ups and shared physical cores. The VMs have no performance counters and report one thread for each core.

So the three bare calls ran in a loop with no server, in bursts of 32 payments. After each burst a chain of dependent
multiplications measured the clock. A dedicated 32-core machine, commit 1e756a9, three runs of 1.2 s:

| Threads | Mean us of each run | 10th percentile of bursts | 90th percentile | GHz |
|---|---|---|---|---|
| 1 | 106, 109, 112 | 102-103 | 110-147 | 3.0-3.1 |
| 1, sleeping 4 ms after a burst | 121, 118, 113 | 105-109 | 119-158 | 2.9-3.1 |
| 8 | 135, 110, 108 | 102-104 | 117-178 | 3.1-3.2 |
| 16, sleeping 4 ms after a burst | 145, 134, 127 | 106-110 | 166-172 | 3.1 |
| 16 | 133, 124, 133 | 103-104 | 169-178 | 3.1-3.2 |
| 32 | 159, 155, 149 | 105-140 | 179-180 | 3.1 |

The clock is constant. The fastest bursts of 16 threads are as fast as one thread's, and on the shared machine even a single
thread varied between 91 and 150 us, so locks are not the cause. That leaves two virtual CPUs, ours or another tenant's, on
one physical core, where a burst costs about 175 instead of 103 us. The guest can neither see nor choose that placement.

Two consequences:

- The same work on 8 busy threads is cheaper than on 16 that sleep half the time (gateway-batching.md).
- The ratio of server CPU to the roofline depends on the host as much as on our code. On the shared machine the roofline
  of the same providers ranged from 82 to 124 us. Its definition is unchanged, and reports now also have `crypto_under_load_us` (8636eb1).

In a profile of 1e756a9 at 30,000 payments/s, 79% of a gateway is inside AWS-LC, 6% is the rest of HPKE and JCA, 7% is HTTP and
TLS, and 2% is node links.

### Moving work away from a slow processor

If a slow burst means a busy sibling, another thread might land on a free core. We tried that with P-256 verifications alone, in bursts of 32 on
8 of 32 threads, on a shared machine. Microseconds of CPU each, three runs of 2 s:

| After a burst that is 30% slower than the fastest | |
|---|--:|
| Continue | 63, 66, 63 |
| Wake the thread that has slept longest, and sleep | 72, 70, 65 |
| Sleep for 400 us | 69, 58, 66 |
| Sleep for 50 us | 60, 65, 68 |

Nothing was gained, so it was not built. A single thread on that otherwise idle machine took either 49 or about 70 us, for seconds at a time,
and mostly 70. The roofline reports the first state, and a gateway runs mostly in the second.

### Who shares the core

Two loops tell our own threads from another tenant's. One saturates the multiplier, so only a sibling that also multiplies slows it. The other
saturates the adders, so almost any sibling does. They alternated in bursts of about 1.3 ms on a shared machine, and a burst over 1.75 ms counted as slow. Three runs of 2 s:

| Threads | Slow multiplication bursts | Slow addition bursts |
|---|--:|--:|
| 1 | 0%, 0%, 0% | 97%, 100%, 6% |
| 9, about the load of 60,000 payments/s | 1%, 0%, 0% | 52%, 47%, 40% |
| 20 | 10%, 7%, 8% | 62%, 59%, 64% |

So at that load our threads almost never share a core with each other, and the siblings are other tenants'. One processor paired with each of 25 others
also had no fixed sibling, so pinning cannot help. Over 90 minutes, the slow share of additions on 9 threads ranged from 4% to 87%.
It does not predict a run: one with 4% before it and 11% after it still took 152 us on its crypto threads.

Unprofiled runs with 6 million wallets on that machine:

| Commit | Gateways, us | Of which crypto threads | Nodes, us | Roofline | Under load | Ratio |
|---|--:|--:|--:|--:|--:|--:|
| `f9f1bf8` | 138 | Not recorded | 15.4 | 114 | 131 | 1.35 |
| `6460fcf` | 177, 166, 160 | 168, 157, 152 | 21.4, 20.2, 18.9 | 113, 118, 112 | 166, 166, 164 | 1.77, 1.58, 1.61 |

The two commits did not alternate. The bare calls under load, whose code is the same in both, rose about as much as the servers did.
In a profile, 138 of a gateway's 151 us are the roofline's own calls. The event loops take 5.4, and storing and delivering a verdict 2.4.
