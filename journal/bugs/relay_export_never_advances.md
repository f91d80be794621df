# `relay export` always returned the same verdicts

`relay_export_never_advances`. Found by an independent model, testing the wallet command of 0.6.0.

**Symptom.** Of 2,100 sales, 1,076 never got a receipt and 52 never left the phone, however many carriers came.

**Cause.** The export took the first 1,024 verdicts of a list that starts with the least relevant and oldest.

**Fix.** It takes the most relevant and newest.

**Test.** `WalletCommandTest.relayExport_moreVerdictsThanABundleHolds_includesTheNewest` failed before the fix.

**Cost.** None.
