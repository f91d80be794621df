# Signing receipts

With batch verification, the Ed25519 signature on a receipt is the largest cost of a payment. Thread time on JDK 17 and a shared AMD EPYC machine.

## The library and the call

One run on a busy core, 90-byte messages. All five give the same bytes.

| Library | Best, us | Median, us |
|---|--:|--:|
| Corretto 2.5.0, with one initialized engine for each thread (unchanged) | 11.8 | 12.7 |
| Conscrypt 2.9.0 | 20.3 | 21.1 |
| libsodium, through Lazysodium 5.1.4 | 23.8 | 31.5 |
| Bouncy Castle 1.87 | 48 | 51 |
| Tink 1.15.0 | 185 | 310 |

On a quiet core Corretto takes 7.7 us. We expected to find JCA overhead, but 90% of a profile is inside the native library and under 5% in Java and
JNI. For P-256 verification the shares are 92% and 3%. Calling private methods could save 0.4 us, and was not built.

## One signature for a group

The prototype hashes the receipts of a group into a Merkle tree, signs the root and encodes each receipt with its path. Medians of the same run:

| Group | us for each receipt | Receipt, bytes | With 16-byte hashes | Archive bytes read for a late copy |
|--:|--:|--:|--:|--:|
| 1 | 12.7 | 109 | 109 | 245 |
| 4 | 3.6 | 174 | 142 | 980 |
| 8 | 2.0 | 206 | 158 | 1,960 |
| 16 | 1.2 | 238 | 174 | 3,920 |
| 64 | 0.7 | 302 | 206 | 15,680 |

Times are measured and sizes are computed. Groups of 8 would save 7 to 11 us a payment, the largest gain left. They are not built:

- Every copy must get the same bytes, so the shard must fix the group and remember it: a position in each record, and all siblings for as long as any
  member is retained. Storing the path instead adds 48 bytes to a 245-byte record.
- Relays of 0.4.0 carry ticket packets and could not parse the response. Their wallets could not verify it either,
  and both kinds of packet for one payment must get the same one. So the format would have
  to be fixed for each allowance, behind another rollout setting.
- A group forms only from one gateway's payments to one shard in one log entry, so the gain shrinks as gateways and shards are added. A copy
  that reaches another gateway still costs a whole signature.
- Receipts spread through the whole crowd by radio, and would be 45 to 89% larger.

## What is left around the signature

On the dedicated 32-core machine with AVX2 alone, after batch verification had fallen to 11 us:

| Step | us |
|---|--:|
| Sign and encode a receipt | 9.8 |
| Corretto's signature alone | 9.9 |
| Open a ticket packet, with the payment id | 1.06 |
| The signed digest | 0.23 |
| The payee's MAC | 0.34 |
| An HPKE packet: open 38 and verify 59, times 2% of the packets | 1.9 |

In a profile of signing, 76% is AWS-LC's base-point multiplication, 15% its three SHA-512 calls, and under 3% Java. Nothing was changed: the library offers no batch,
and signing stays in libraries. A signature without a hint could join a group with the fixed coefficient 1, and be checked by its x alone. That admits one for each lane,
would save 0.6 us, and weakens a rule that is easy to state, so it was not built.
