# A refused load left nothing to spend

`refused_load_empties_phone`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** With 60.00 on the phone and 40.00 at the bank, a refused `load 10 --payments 5000` left all 100.00 in the balance.

**Cause.** A merge that the balance did not cover unloaded first, before the bank had judged anything else.

**Fix.** Both wallets send the merge first. The bank checks the policy and the wallet's status before the funds, so only after a
refusal for the balance or the cap on escrow, confirmed by a fresh balance, do they unload and ask again. The ledger checked that cap
before the status; from entry format 5 it checks it after. If the second request is refused, as by a freeze between the two, the command and the web
wallet say that the phone's money has moved. Checking the limits on the phone was rejected, because it does not know that it is frozen.

**Test.** The scenario "a load that needs the phone's money is refused, and leaves that spendable". The reproduction left 0 before,
and leaves 6000.

**Cost.** Two more round trips and a recorded refusal, for a load whose merge the balance does not cover.
