# Renewals of the kept amount

Found by reading the planner, and with `offpay wallet keep` on a local cluster with limit profiles. All were in the answer to a refused merge.

| Fault | Cause | Fix |
|---|---|---|
| A phone whose balance was below its kept amount had nothing to spend between its unload and the bank's answer, and until its next signal if that answer was lost. | It unloaded everything first. | It unloads only what the merge lacks, and leaves half of the total. |
| With `--profile-escrow 30`, a Java wallet that kept 20 and spent 5 was not topped up. | The phone does not know its profile. It repeated the whole ceiling as a plain load. | It loads the shortfall alone. |
| If funds arrived just after the refusal, the Java wallet held twice its kept amount, and renewed that from then on. | The same repetition succeeded. | The same |
| A limit that unloading does not lift could leave the phone empty. | The refusal's code was ignored. | Spendable money is unloaded only for the balance, or for the bank's published `max_escrow`. |

## Options for a renewal without funds

The old allowance must stay spendable until the phone has the new one, so both need escrow for that moment.

| Option | Cost |
|---|---|
| Renew only when the money is about to expire | An outage finds money with hours left, which defeats the feature. |
| **Two loads of half each** | Chosen. A wallet whose balance is below half its kept amount holds two allowances, and one payment takes only one. |
| The bank extends the allowance's expiry | No unload and no split, and no profile would refuse it. It needs a ledger command. Not built. |
