# An import before the lost currency credited the wrong amount

`lost_currency_multiplies_import` was found by an independent model, testing restores. A backup from before `policy --currency JPY` was restored, and an
import of 5000 was repeated before the policy. It credited 500,000 minor units as EUR, and the currency could no longer change.

**Cause.** The restored ledger took the backup's currency for known. It is, but only once the backup has a deposit.

**Fix.** Without one, the restore marks the currency as unconfirmed in the policy's document. Each `bank` command that parses an amount then fails, and
says how to set or confirm it. The API's amounts are minor units, which are right in any order, so they apply. During the recovery period they do not
prevent the change of an unconfirmed currency. A second restore keeps the mark.

**Other options.** Holding every deposit until a confirmation would stop the systems of a bank whose currency was never lost. Taking any update as a
confirmation fails for one that only changes a limit, since it sends the currency that it has read. Phones show the backup's currency until the policy returns.

**Test.** `RestoredPolicyTest` failed with the mark disabled. The reproduction failed before and passes.

**Cost.** One command after the restore of a ledger that had held no money. An optional field in the policy's API and in its document.
