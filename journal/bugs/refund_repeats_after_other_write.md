# A repeated refund was paid twice after another write

`refund_repeats_after_other_write`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** `refund 1 20` lost its answer, `refund 2 3` succeeded, and the repetition of the first paid another 20.00.

**Cause.** One cell held the answer that no caller had seen. Every write overwrote or deleted it, and it expired after an hour.

**Fix.** `UnreportedAnswers` is a table, and only the matching call removes a row. The row of a refund never expires. Its repetition is sent
again under the same id instead of being answered from the store, because a restore may have lost it since. The cell of earlier releases
moves into the table at the next write.

**Test.** `OnlineWalletTest.refundPayment_repeatedAfterOtherWritesAndDays_refundsOnce` and
`loadAllowance_repeatedAfterAnotherLoad_locksMoneyOnce` failed before the fix. The reproduction now passes.

**Cost.** A new optional table in the wallet store, and one request for a repetition. A deliberate equal refund that follows a failed one
needs a second call or its own id.
