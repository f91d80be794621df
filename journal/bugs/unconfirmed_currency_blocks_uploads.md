# Open: an unconfirmed currency keeps a terminal wallet from uploading

`unconfirmed_currency_blocks_uploads` was found by an independent model, testing [the fix for a lost currency](lost_currency_multiplies_import.md). Until the
operator confirms the currency, `wallet gateways` fails, so the wallet cannot take the restored cluster's TLS authority. `status` reports a healthy cluster meanwhile.

**Cause.** The command checks the bank's identity with `GET /v1/keys`, which is withheld because it has the currency.

**Status.** Not attempted. Nothing is lost, and the confirmation ends it; the manual and the restore's output put that step first. Publishing the keys without the currency
needs a new message, since every released phone requires both.
