# A store restored without its counter omits the purchases of a released allowance (open)

`moved_store_omits_released_payments`. What remains of `restored_store_omits_released_payments`, found while fixing that.

**Symptom.** A Java store is copied, loads and pays, and the copy is restored on another machine after that allowance's release. After a
synchronization its sent total is 0.00, and the bank has settled 7.00. `statement` shows the payment, and no money is affected.

**Cause.** The statement's version does not follow the wallet's own payments, a released allowance is in no status, and the counter is gone.

**Why it stays open.** Not attempted. A missing counter could start a read, but a wallet that has never loaded has none either, so the counter
would have to be written at enrolment. The web wallet compares the bank's request sequence, which the Java wallet's synchronization does not read.

**Test.** The expected failure `moved_store_omits_released_payments` in `tools/known-issues`. It passes if the counter is kept.
