# The owner was not told of a refund that only she can make

`web_owner_counts_cancelled_till_sale`, `web_replacement_phone_omits_purchases`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** A till without the right to refund cancelled a paid sale of 9.00 and sold 0.90. The owner's phone showed takings of
9.90, and nobody refunded the customer. The Java wallet's owner was not told either. A replacement web wallet also omitted the
purchases of the earlier phone.

**Cause.** A decline existed only on the device that made it, so the statement showed an ordinary sale. The web wallet adopted
only received payments from the statement.

**First attempt.** The till showed a code for the owner to scan. That needs the two to meet, and until then she counted the sale.

**Fix.** The till reports the payment to the bank, which checks that it settled to that device and lists it on the wallet's shard until
it is refunded in full. The till reports whatever that list lacks, so it needs no state and also repairs a restore. The primary
device reads the list in each synchronization, once its statement has had a sale of another device. The web wallet takes the sale out of the
takings and shows a notice, and `wallet sync` prints it. Neither refunds without its user: the bank cannot verify a decline, so
the till could then refund any of its sales. A field of the statement was rejected, because phones have read that entry before the report exists.

The web wallet now adopts purchases too. They are kept out of the unique index of its own serials, where a payment that a clone
made would stop every synchronization.

**Test.** `computeTakings_saleCancelledOnATillWithoutRefunds_isNotInTheOwnersTotal`, which got 990 for 90,
`formatCsv_replacementPhone_listsTheEarlierPhonesPurchases`, `WebWalletMerchantTest`, and
`PhoneLibraryTest.synchronize_devicesOfOneAccount_eachSettlesAndRefundsItsOwnSales`.

**Cost.** A ledger command, a query and a table in entry format 5, and the route `declines`. One more request in each synchronization of an
owner of devices, and of a device with a refund due. A Java wallet that has already read its statement starts to ask at the next sale of a device.
