# The runbook activated a stolen key

`rotation_activates_stolen_key` was found by an independent model, testing the operator's tools. After an interrupted rotation, removing a stolen
gateway and rotating activated keys that its disk held.

**Cause.** A rotation reuses a published key, and a removal left those published.

**Fix.** A removal makes every published key `retained`. A rotation whose key was withdrawn meanwhile fails instead of reporting success. A restore
leaves no key published either.

**Test.** `KeyRingTest.removeGateway_*` failed with the fix disabled. The reproduction, reported to fail on 0.6.0, passed with the fix. It passed
again with `--discard-spool`, which the removal of a dead gateway has since required.

**Cost.** An unused key id. A key that a removal under 0.6.0 left published is still reused, so that bank must rotate twice.
