# Wire protocol

## Where HPKE is composed

The payee must know that the packet holds the payment that she verified, so a seal has to be reproducible from a seed. Gateways
must open packets at the speed of a native X25519.

| Option | For | Against |
|---|---|---|
| Each provider implements seal and open | One library call with Bouncy Castle | The native side needs its own composition anyway: in an early trial Conscrypt's HPKE opened in 58 us, against 41 us composed from its X25519 |
| Providers supply only X25519, and `Hpke` has the key schedule | One code path on phones and gateways; the `info` hash is computed once | About 100 lines of our own over the platform's HMAC and AES-GCM |

We chose the second. `HpkeTest` compares it byte for byte with Bouncy Castle's HPKE on random inputs. A script with hpke-js 1.10.1
reproduced the packet of the test vectors, and WebCrypto verified the receipt and the acknowledgement.

## What an exchange carries

The budget was 1,500 bytes. Sizes are for the longest payee name.

| Design | Bytes | Problem |
|---|---|---|
| The reply holds the packet; no key certificates | 1,308 | After a key rotation, an offline payee cannot verify a new allowance |
| The same with the three certificates | 1,656 | Over budget |
| With certificates; the payee computes the packet from the seed | 1,333 | Chosen. She had to recompute the seal anyway. |

The obvious acknowledgement signs `payment_id`. But the request shows payee and amount to any bystander, and `payment_id` is in the
packet's clear header, so a relay that overheard both would learn what a packet holds. Signing the id without sending it is no
better: a relay can try each id that it carries against the signature. The acknowledgement signs the payment body instead, which
contains a nonce that only the two parties and the bank know.

For QR codes, base45 wastes 3% and base32 10%. Base45 contains spaces, `$` and `*`, which shells and chat programs alter, so we use
base32. Base64 needs the QR byte mode and wastes 33%.

## Keys

`bank_id` is a hash of the root key, so an app pins one short value. The cost is that a root key cannot be rotated: a new root is a
new bank id. Verifying a bank signature involves no clock, because phones' clocks are wrong and receipts must stay valid. A
certificate's `not_after` is compared with the allowance's upload deadline instead.

Bouncy Castle decodes P-256 points in the hybrid form (prefix 6 or 7). A payee must never accept what a gateway's provider might
refuse, so the portable provider requires prefix 4.

## Fuzzing

`JAZZER_FUZZ=1 ./mvnw test -pl protocol -Dtest='ParserFuzzTest#decode*'`, and likewise for the other two targets, ran for 2 minutes
each on a shared 32-core machine:

| Target | Property | Inputs | Findings |
|---|---|---|---|
| All binary decoders | Refused as malformed, or encoded back to the same bytes | 801,373 | 0 |
| `PacketVerifier` | Never throws; accepts only the sealed packet | 4,198,320 | 0 |
| Text parsers | Throw only `MalformedMessageException` | 876,651 | 0 |

Writing the first property exposed a gap before any run: a key set with a repeated certificate decoded and then encoded shorter.
It is now refused.
