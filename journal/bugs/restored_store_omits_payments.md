# A restored store never listed the payments that it had forgotten

`restored_store_omits_payments`, `payer_statement_lacks_claimed_payment`. Found while writing the randomized run of both wallets, and by that run.

**The run.** `RandomPhonesTest` puts Java wallets and the web wallet's modules, in Node, behind a proxy that loses answers and sends old
requests late. Users repeat failed loads and refunds after other actions, leave payments unscanned, cancel sales, also on tills that may not refund, replace
keys and restore their stores. The bank is restored from a backup. At the end each record must agree with the statement, each payment on it must
be on a phone, loads and refunds must have taken effect once, escrow must match, and nobody may be blocked. It does not use datagrams,
relays or the screens, and time does not pass.

**Symptom.** After a restore of its store and a synchronization, a Java wallet's totals were below the bank's. In 1 of the first 20
histories that got to the end, a payer also lacked a purchase that the bank had paid as a claim.

**Cause.** The wallet took an unknown payment from the statement only if it still had the request, and a buyer did not read the statement
for her own payments. Only a payee's statement had the signed payment of a claim.

**Fix.** The wallet stores every payment on the statement that its key has signed or requested, with refunds that came before it, and reads the
statement when the bank has seen payments that it has not. A payer's statement has the signed payment of a claim too.

An independent model, testing this fix, found `restored_store_omits_released_payments`: a released allowance is in no status, so nothing made the wallet
read. It now also reads when its signing counter is ahead, and the web wallet when the bank's sequence is. For a store that has also lost its counter,
[the bank's version follows releases](moved_store_omits_released_payments.md).

Seeds 9 and 13 found `restored_store_understates_escrow`, once in each wallet. A restored store had taken an allowance's usage from the bank, and
the bank's restore then lost a payment that no phone still had. The phone showed less unspent money than would return. A restore epoch now resets
the usage of an unspendable allowance to the payments that the phone holds.

**Test.** `OnlineWalletTest.synchronize_restoredStores_listWhatTheyForgot`, and `RandomPhonesTest` with seeds 2, 9 and 13 and 6 histories. The escrow has
`EpochRecoveryTest.synchronize_restoresOfStoreAndBankLoseAPayment_*` and its counterpart in `restored-database.test.js`, which both fail without the reset.

**Cost.** A payer's page with a claim needs one more read. A new Java wallet still omits the payments of an earlier key, which its statement shows.

The fix broke the crowd simulator's audit, which CI showed: both copies of a cloned wallet now list a settled payment, one without a receipt. The audit
counts each payment once, and still requires its receipt.
