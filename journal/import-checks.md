# Imports that created money

0.4.0 credited a trailer row, foreign currencies, a reversed debit and an exported balance, and exited with 0. Each time it had guessed:
from a list of labels for totals, from header aliases, or that an unknown column did not matter.

| Question | Chosen | Rejected |
|---|---|---|
| Which row is a total? | Arithmetic: half of the file's sum, or subtotals that partition the file. `--expected-total` settles it. | More labels: they miss `Z9`, and refuse a merchant named `Total`. A flag that confirms the row: a script would always pass it. |
| Which columns matter? | Each unread column with values must be named. `currency` is read and checked. | A list of dangerous headers. |
| Is a balance an opening balance? | The aliases are gone, and a wallet in use refuses one. | Removing the aliases alone: renaming the header would still double the wallet. |

A file of two equal amounts is refused without a control total, because it looks exactly like one row and its trailer. Four equal amounts
also look like two rows with subtotals, but such files are too common to refuse.

## Reading the ledger

A dry run must read each row's wallet and transaction. So must a deposit import, because the refusal for an unknown wallet is final.
The first version used the single reads of the API, 48 at a time. We expected 15,000 rows a second and got under 1,000.
`POST /v1/bank/lookup-batches` replaced them. Seconds for 100,000 rows, single runs on a busy shared machine with a cold local cluster:

| | Single reads | Batches |
|---|--:|--:|
| New wallets, which need no reads | 5.4 | 6.5 |
| The same file again | 52 | 8.4 |
| Deposits, dry run | over 100 | 6.9 |
| Deposits | over 100 | 9.7 |

Of 128 rewritten sample files, none was misread. Numbers with exponents are refused, since a spreadsheet may have rounded them.
