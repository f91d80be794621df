# Wallet storage and crash safety

A wallet that reuses a serial after a crash makes an honest payer look like a fraud. The same code has to run on a phone, in two
terminal processes at once, and 400,000 times in one simulator.

## The storage interface

| Option | Assessment (only the last was built) |
|---|---|
| State in memory, saved as one document | Writes grow with the history, and two processes overwrite each other's serials |
| A typed repository with SQL tables | Each app with its own database would reimplement the indexes, totals and their atomicity |
| An ordered key-value transaction with four methods | The logic exists once. The wallet object holds no state, so a restart is no special case. |

The cost is decoding a few rows in each step. The stored key set is read without verifying it again, which would cost one Ed25519
verification for each certificate in each step. Measured on a shared 32-core machine: 400,000 in-memory wallets with one allowance
each take 1,522 bytes apiece, and a whole in-memory exchange with the portable provider takes 2.3 ms for both sides.

## Two ways to lose money that the design did not mention

**A repeated answer resumes an old allowance.** The bank repeats its answer for the same request sequence and body. Suppose that an
app's data is cleared, its hardware key survives, and the user loads the same amount as before. A local counter starts at 1 again,
and the bank returns the old, partly spent allowance as if it were new. So the wallet reads the bank's sequence before each new
write. It costs one more read for each load.

**A stolen key sets the wallet's clock.** The wallet's time is never earlier than a receipt that it has verified, which protects a
payee whose clock is slow. After a revocation she uploads again what the revoked key had declared settled, if the deadline has not
passed. A test combined the two: a forged receipt dated far in the future moved her time past the deadline, and the payment was
never uploaded. A new revocation now discards the observed times first.

## Evidence

`CrashRecoveryTest` aborts at random before a write, before a commit or after one, with probability 0.05 each, over 40 seeds of 20
sales. `ProcessKillTest` runs two JVMs on the same two SQLite files and kills them at random times: 8 kills in CI, and 200 in one
run with `-Doffpay.killCount=100`. No message was lost and no serial reused. Power loss was not tested; it rests on SQLite's
`synchronous = FULL`.

Each check fails when its protection is removed:

| Removed | Caught by |
|---|---|
| SQLite's `BEGIN IMMEDIATE` and `COMMIT` | `ProcessKillTest` |
| The in-memory rollback | `CrashRecoveryTest` |
| Reading the bank's request sequence | `OnlineWalletTest` |

The target of 20 ms of CPU for each side holds at the median (under 5 ms) and at p99 (under 15 ms). The first exchange in a new
JVM misses it, at 20-41 ms.

## A store without native code

`sqlite-jdbc` brings its own native library into an Android app. `FileWalletStore` keeps the rows on the heap and logs each
transaction. The relay's log ends at its first bad record, but a wallet that did so would forget a payment and reuse its serial,
which the bank treats as fraud. So the header holds the committed length, at the cost of a second synchronous write: bytes beyond
it are a crash, and a wrong byte before it is refused.

## Heap

In `MemoryWalletStore`, a wallet with one allowance takes 1.5 kB of heap plus 32 bytes for each ticket, and a payment takes 3.0 kB on both
sides together, or 2.2 kB once settled.
