# A refused load leaves nothing to spend

`refused_load_empties_phone`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** With 60.00 on the phone and 40.00 at the bank, a refused `load 10 --payments 5000` leaves all 100.00 in the balance.

**Cause.** A merge that the balance does not cover unloads first.

**Why it stays open.** Not attempted yet. Checking the limits first covers this trigger, but not a frozen or blocked wallet, whose status
the phone does not know.

**Test.** The expected failure `refused_load_empties_phone` in `tools/known-issues`.
