# Open: an import before the lost currency credits the wrong amount

`lost_currency_multiplies_import`. Found by an independent model, testing restores.

**Symptom.** A backup from before `policy --currency JPY` was restored, and an import of 5000 was repeated before the policy. It credited
500,000 minor units as EUR, and the currency could no longer change.

**Cause.** The restored ledger has the default currency, and cannot know that another was set.

**Status.** Not attempted. The manual now puts the policy first. Refusing the first write of a restored, empty ledger until its policy is
set or confirmed would end it.
