# A load's retry is recognized only by its arguments and an hour

`load_repeats_after_an_hour`. Found by an independent model, reading the manual and journal of 0.6.0.

**Symptom.** A load that a synchronization completed is applied again if it is repeated over an hour later, or after a kill between the call
and its output. A deliberate equal load within the hour is taken for the retry, which only the command reports. No money is lost: `unload`
returns it.

**Why it stays open.** Dropping the hour, as for refunds, would answer a deliberate load a week later with an expired allowance. Both
wallets need an operation id that the caller names and acknowledges. That was not built yet.

**Test.** The expected failure `load_repeats_after_an_hour` in `tools/known-issues`.
