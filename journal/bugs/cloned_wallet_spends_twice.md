# A cloned or wholly restored wallet spends twice (open)

`cloned_wallet_spends_twice`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** Two offline sellers accept one serial. The second is rejected at the bank, and the payer is blocked.

**Proof that no fix exists.** Take a wallet in state S, and sellers A and B with no link to each other or to the bank. In one execution, the wallet pays only B from S, and B must accept,
or no offline payment works. In another, S is copied, the original pays A everything, and the copy pays B. The copy and B have the same states and messages as in the first
execution, so B accepts, whatever the protocol. The same holds for A. So the copy cannot tell that it is one, and neither can a seller. Only hardware that
prevents the copy breaks the premise. A store that arrives without its counter knows that it was moved, but not whether its original paid. Refusing to pay would lock the money of every
honest move until the upload deadline, and would not stop a clone, which copies the counter too. That store does refuse to unload.

**What is fixed.** A wallet stops spending whenever anything that it can reach shows a forgotten payment:

| Evidence | Since |
|---|---|
| The bank's count or sum for the allowance exceeds the store's | 0.6.0 |
| [The signing counter is ahead](declined_payment_hides_store_restore.md) | 0.7.0 |
| The statement has a serial that the store has not used | 0.7.0 |

The last row closes `declined_payment_hides_whole_restore`, which a model found while checking this proof. With one declined payment in the backup, the bank's count and sum were no larger than
the store's. Both wallets listed the forgotten purchase from the statement, and still reused its serial. We had believed that this needs the bank's highest serial in a new sync message, but a wallet with a declined
payment reads the statement in every synchronization anyway. The Java wallet now also reads it before a load or an unload, which sign payments.

An independent model, testing that row, found four more cases in which the bank could have told the wallet:

- `pending_payment_hides_store_restore`: a payment that nobody had uploaded offset the sums too. The Java wallet now uploads its pending payments before a load or unload, as the web wallet does.
- `web_resumed_load_precedes_statement`: the web wallet signed its unloads after the statement's first page. Beside a declined payment it now reads all pages first.
- `own_carried_packet_hides_store_restore`: the wallet uploaded its forgotten payment as a carrier, and the status was read before that settled. The Java wallet asks again if a carried packet has the
  drop day of one of its allowances and its ticket book does not rule the packet out. The web wallet asks again if the escrow, which is read after the packets, is below its own figure.
- `copy_unloads_excess_after_release`, a regression of [the resumed load's repair](resumed_load_takes_spent_remainder.md): the usage of a released allowance was not compared, and a proven copy could still spend the
  resumed load. The bank's proof now has the effect of a counter that is ahead, on every allowance and on an unanswered load.

That left two cases, which we had first counted as clones although the bank could tell:

- `declined_payment_hides_restore_after_release`: a declined payment offset the sums of an allowance that was released before the restored store first asked. The statement's serial then had nothing to be compared with.
  The store finished its unanswered load and unloaded with a serial that the original had used, so a seller lost an accepted payment. Both wallets now keep such an allowance's next serial until they have read the statement.
- `restored_store_signs_in_outage`, which an independent model also found as `restored_phone_signs_in_outage`: while any shard was down, a load or unload went on without the statement. Now an unload fails, a new load merges nothing, and an unanswered merge waits.

Independent models found five more:

- `forgotten_load_hides_store_restore`: every check needed an allowance that the store held, so a payment under one that the original had loaded later stopped nothing. A wallet's serials ascend, so both wallets
  now stop spending when the bank has an unknown payment of their key above the next serial of any spendable allowance. A load after that has higher serials, and stays spendable. Two copies that both go on loading and paying now stop each other.
- `web_copy_locks_unsent_load`, a regression of the repairs above: a proven copy still sent its unanswered load, and could not spend the result. The web wallet now ends that load, as the Java wallet does.
- `web_resumed_load_hides_store_restore`: the escrow of an unanswered load defeated the web wallet's comparison of the escrow. While a load is unanswered, it now reads the status again after every upload, which costs one request.
- `pending_unload_hides_store_restore`: before a load or unload, the Java wallet uploaded only pending purchases, but a merge's pending excess offsets the sums too. It now uploads all that it has signed.
- `failed_upload_hides_store_restore`: the Java wallet went on if that upload failed. It now reads the statement beside a payment that is still pending. A failed upload already ends the web wallet's call.

`*_uploadOfTheOffsettingPaymentFails_*`, `*_pendingExcessOffsetsAForgottenPayment_*`, `*_forgottenLoadHasPaid_*`, `*_sentMergeAndStatusBeforeAPendingPayment_*` and `*_copyWhoseLoadHasNotReachedTheBank_*` failed without those fixes.

For the sellers, the bank keeps [each proof](ninth_fraud_leaves_no_proof.md), puts the allowance on the deny list, and can compensate them.

**Test.** The expected failure `cloned_wallet_spends_twice` in `tools/known-issues`. `UnloadingTest.onlineCall_restoredWithItsCounterAndADeclinedPayment_*` and
`synchronizeWallet_restoredWithItsCounterAndADeclinedPayment_*` in `restored-database.test.js` failed without the last row. `RestoredStoreTest` and the rest of
`restored-database.test.js` failed without the four repairs, and their cases `*_declineOffsetsAPaymentOfAReleasedAllowance_*` and `*AndUnavailableStatement_*` without the last two.
`WebWalletUnitTestsTest` runs the JavaScript ones in Chromium, where those of the last row, the four repairs and the two cases failed too.

**Cost.** While a declined payment can still settle, a Java wallet's load or unload makes one more request. If any shard is down, it lasts for one timeout of the gateway. At first it was retried, and
a load took 16 s, or 15 s with a retry timeout of 1 s (`declined_payment_blocks_load_in_outage`, from the same model; `RestoredStoreTest` now counts the requests).
During such an outage, that wallet cannot unload, and a load leaves it with two allowances. A released allowance's row is new in both stores, and needs no migration.
Pending payments add an upload to it. A Java carrier's synchronization reads the status twice if it carries a packet that has the drop day of one of its allowances, and no ticket of its book's key.
