# The cost of a balance read in a storm

In `phones.json`, a gateway spent 9% of its CPU verifying wallets' requests, and each read made one call to every shard.

The figures are from one gateway with a quarter of that workload and three nodes, on five cores of an overloaded VM, for 20 s.
Shares are of a CPU profile: one run before the changes, and two after them.

| Change | Measure | Before | After |
|---|---|---|---|
| Requests verified in batches | Verification and the new thread, in the gateway | 8.3% | 4.4%, 4.2% |
| Queries of reads sent in batches | Shard calls, reads and responses, in a node | 7.5% | 6.9%, 6.7% |
| | The gateway's RPC thread, in ms | 1,166 | about 1,030 and 1,110 |
| Both, profiled | Gateway CPU for a new payment, in us | 347 | 310, 316 |
| Both, not profiled, one run each | The same | 280 | 252 |

The nodes' total did not fall (326 and 343 us without the profiler). Three shards and one gateway are the worst case for batched
queries, and a region was not measured. We had expected more of them: what remains is the storage read and the CBOR of the wallet.

## Verifying before the read

The first design overlapped the batch with the ledger read. That would let anyone cause reads with a bad signature, and every route
would have to wait for the verdict before it answers. A busy gateway's reads wait for the next dispatch anyway, so the batch runs 3 ms
before it, and nothing unverified leaves `ApiRequest`. The median read took 126 ms before and 125 ms after. Requests that arrive in
those 3 ms use the library, which is 0.5% of the profile, instead of waiting a whole period.

[Connections](gateway-connections.md) had rejected this because unauthenticated input could fail batches. Requests therefore share no
batch, thread or budget with packets. Their batches are smaller for it, about 30 signatures.

The hint has its own header, because gateways of 0.4.0 refuse a longer token. It costs a phone one verification. The generator gets
it from the nonce, as it does for payments.

## Not kept

| Attempt | Result |
|---|---|
| Default `FreqInlineSize` and `InlineSmallCode` | C2 rose from 5% to 15% of the profile, and the total from 310 to 382 us |
| `glibc.malloc.tcache_count=256` | `malloc` and `free` went from 2.8% to 2.6% |
| Installing the certificate once, instead of in Netty's callback of each handshake (1.7%) | Removing that callback crashes netty-tcnative 2.0.85 in `setCertificateCallback` |

Socket options were not tried. `accept`, `epoll_ctl` and `close` are 4% of the profile, and `send` is 7%.
