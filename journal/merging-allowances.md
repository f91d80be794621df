# Paying 3.50 after loads of 2.00 and 3.00

A payment comes from one allowance, so a wallet that showed 5.00 could pay at most 3.00. Only the last option was built.

| Option | For | Against |
|---|---|---|
| Several payments in one reply | Works offline, for any allowances | Each part adds about 700 bytes to a 764-byte QR code. A sale can settle in part. A 0.4.0 seller cannot read the reply, yet the payer uploads it. |
| The bank raises the old allowance's ceiling | A lost answer costs nothing | New money expires with the old allowance, and fraud proofs, audits and tickets assume fixed terms. |
| A load issues the sum and unloads the old allowance | No change to messages or to the ledger | One more settled payment for each top-up, and it needs the signing counter. |

The order matters. Unloading first leaves a visitor with nothing to spend if the signal ends before the new allowance arrives. So
the wallet issues first whenever the balance covers the sum, and unloads in the transaction that stores the answer. If he spends
from the old allowance in between, he has loaded that much more than he asked for, and loses nothing.

Allowances of 0.4.0 are never merged or unloaded, because no counter shows that their store was not restored.
