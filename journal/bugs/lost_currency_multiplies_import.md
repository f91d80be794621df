# An import before the lost currency credited the wrong amount

`lost_currency_multiplies_import` was found by an independent model, testing restores. A backup from before `policy --currency JPY` was restored, and an
import of 5000 was repeated before the policy. It credited 500,000 minor units as EUR, and the currency could no longer change.

**Cause.** The restored ledger took the backup's currency for known. It is, but only once the backup has a deposit.

**Fix.** Without one, the restore marks the currency as unconfirmed in the policy's document. Each `bank` command that parses an amount then fails, and
says how to set or confirm it. The API's amounts are minor units, which are right in any order, so they apply. During the recovery period they do not
prevent the change of an unconfirmed currency. A second restore keeps the mark.

**Other options.** Holding every deposit until a confirmation would stop the systems of a bank whose currency was never lost. Taking any update as a
confirmation fails for one that only changes a limit, since it sends the currency that it has read.

**Test.** `RestoredPolicyTest` failed with the mark disabled. The reproduction failed before and passes.

**Cost.** One command after the restore of a ledger that had held no money. An optional field in the policy's API and in its document.

## Gaps in the first fix

Another independent model found two, testing it.

- `phones_take_unconfirmed_currency`: phones adopted the backup's EUR, and a sale of 300 moved 30,000 yen. The first fix had taken that for a matter of display.
  Gateways now withhold the bank's keys and currency until the confirmation, as they do before they have read the policy, so a phone keeps its own. Uploads still settle.
- `corrected_currency_refused_after_restore`: the repetition of a mistaken currency confirmed it, so its correction was refused after a deposit. A repeated update now confirms nothing.

`RestoredPolicyTest` and `StoredPolicyTest.applyUpdate_changesOnlyTheCurrency_*` failed with these fixes disabled. Both reproductions were reported to fail
before. They pass once they no longer expect the keys before the confirmation.

**Cost.** After the restore of a ledger that had held no money, no phone enrols or synchronizes until the operator's command.

`repeated_confirmation_blocks_lost_policy`, found by a third model: after a second restore, the first one's confirmation, repeated with `--former-version`, skipped the lost update that had followed it.
It now acts as a new confirmation. `RestoredPolicyTest` failed without that, and the reproduction passes.
