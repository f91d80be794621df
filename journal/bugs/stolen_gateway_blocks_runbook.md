# A stolen gateway blocked its own removal

`stolen_gateway_blocks_runbook` was found by an independent model, testing the operator's tools. A gateway that answered 401 on its monitoring port
made its removal and every key rotation fail, even after `tls revoke`.

**Cause.** Both commands waited for that gateway's own report.

**Fix.** The runbook uses `topology remove --discard-spool`, which asks the gateway nothing. A rotation does not wait for a gateway whose certificates
are revoked, and then activates no key that was published earlier. Its error names the removal.

**Test.** `OutdatedOperatorFilesTest.rotateKeys_*` failed with the fix disabled. The reproduction, reported to fail on 0.6.0, passed once its first
step had the runbook's new option.

**Cost.** Without the option, `remove` still refuses, because the spool is unknown.
