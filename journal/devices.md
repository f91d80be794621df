# Devices and statements

## Problem

A wallet had one key and one request sequence. A second phone locked out the first, and gates that shared a key raced for the
sequence. A statement could not tell which gate had made a sale, or when.

## Attributing a sale

| Option | Outcome |
|---|---|
| A device field in the payment or the payee address | Not built. It changes the signed format, which deployed payers cannot produce |
| A wallet for each device, swept into the account | Not built. Refunds would need the account's balance on another shard |
| The request id starts with 6 bytes of the digest of the device's key | Chosen. Payers already sign it, a phone stores nothing new, and settlement is unchanged |

Devices cannot load, so they need no request sequence: their only write is a refund with an id. 500 concurrent refunds from 500 devices
are each paid once (`MerchantAccountTest`).

## A device's statement

An index by device would add a posting to every sale on the settlement path. The shard instead filters the wallet's postings outside
the ledger's lock. Examining 60,000 cached records on three shards took 29, 30, 48 and 41 ms. That suits a stall. 500 gates that each
follow a wallet with thousands of sales a second would saturate the scan threads, so gates should read only around an unresolved
payment. If that proves too limiting, the index is the next step.

## Range and order

A shard's times never decrease, so a time range is two binary searches. The posting index reads only forwards; newest-first moves a
window backwards, doubling and halving it. Medians of 60 pages of 100 entries, for a payee of 60,000 payments on a busy machine:

| Page | Milliseconds |
|---|--:|
| 0.4.0 gateway, no names | 16.8 |
| With names | 19.0 |
| Newest first | 17.2 |
| From a time | 15.5 |

## Names

A payer saw the payee's certified name before paying, so its statement may repeat it. A payer shows no name, and the registered one is
often a person's. A payee's statement therefore has none; only the bank's has both.

## Unloading

The exemption from `max_payment_amount` is tested only after the ordinary check has failed, so a normal payment runs no new code. The
first version missed that fraud proofs repeat the rule: an honest unload verified as proof of an overspend.
