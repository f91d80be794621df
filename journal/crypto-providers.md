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

Chosen: Corretto for signatures, Conscrypt for X25519, one engine per thread, and `destroy()` after each verification so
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

## Agreement

`ProviderAgreementTest` compares the providers on reduced `r`, high and out-of-range `s`, the point at infinity, hybrid,
compressed and unreduced points, and low-order X25519 points. The native Ed25519 verifier is used only for prime-order
keys and only to accept; Bouncy Castle decides whatever it refuses.

## The roofline

`CryptoRoofline` reports the fastest of 50 rounds on one thread of an otherwise idle cluster: 114-116 us on a dedicated
32-core machine. At 60,000 payments/s there, the crypto threads take 151-162 us a payment, although profiles put about
90% of their time in the calls that the roofline measures. The probable cause is that the virtual CPUs share physical cores; that
was not verified. So the ratio of server CPU to the roofline overstates our overhead. It was left strict.
