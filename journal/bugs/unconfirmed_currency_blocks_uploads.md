# An unconfirmed currency kept a terminal wallet from uploading

`unconfirmed_currency_blocks_uploads` was found by an independent model, testing [the fix for a lost currency](lost_currency_multiplies_import.md). Until the
operator confirms the currency, `wallet gateways` fails, so the wallet cannot take the restored cluster's TLS authority. `status` reports a healthy cluster meanwhile.

**Cause.** The command checks the bank's identity with `GET /v1/keys`, which is withheld because it has the currency.

**Fix.** The keys are public, so that check only catches a mistyped address; TLS authenticates the gateway, and the wallet verifies every verdict. The command compares the
bank id in `cluster.json` if it has one, and accepts a gateway that answers `unavailable`, with a notice. `status` names the currency, and stays healthy, because the procedure waits for health first.

**Other options.** Publishing the keys without the currency needs a new message, since every released phone requires both.

**Test.** The script of this name in `tools/known-issues/regressions`.

**Limit.** `wallet sync` uploads, but still exits with 1 until the confirmation: without the new keys it can verify no verdict. So the script checks the gateway's verdicts, where it had expected the command's summary.
That expectation is now the known issue `unconfirmed_currency_fails_sync`.
