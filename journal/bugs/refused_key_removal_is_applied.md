# Two refusals were not final

`refused_key_removal_is_applied`. Known from [the design of final answers](../final-answers.md).

**Symptom.** A key removal that was refused for a future version was applied by a copy that arrived at that version. A write that got `unknown_wallet`
for an absent shard could be applied after that shard had been added and had assigned the id.

**Cause.** Neither refusal was stored. The removal has the same bytes as a later lock-out of a stolen phone, and an absent shard stores nothing.

**Fix.** From entry format 5 on, the refused removal is stored too. A key replacement has an optional `external_reference`, which makes a later
lock-out another request; `bank replace-key` sends one after such a refusal. An id names its directory shard, which always exists if the id can be assigned. That shard
now excludes the id before the gateway reports the refusal, and the registration takes the next one.

**Other options.** Skipping a refused version would break clients and restores, which rely on versions that increase by one. Storing the absent shard's refusals
on shard 0 would make every write to an added shard depend on it.

**Test.** `FinalAnswersTest.replaceKey_futureVersion*` and `OperatorCommandsTest.addShards_depositWasRefused*`. The reproduction of the removal failed before the fix and passes now.

**Cost.** One row for each refusal, and two new commands. An API client that named a version before the wallet had it must add `external_reference` to remove that version's key.
A restore that loses an exclusion and the later registration assigns the excluded id (`restore_assigns_excluded_wallet_id`: 4 of 8 ids changed in one run). It gets the same files and repeated requests with or without the refused write, unless the bank repeats that write first, so no restore is right in both cases.

A new key's first refund without an id can still be taken for the old key's retry. The two are equal in every signed field but the key, and paying twice
is worse. A `refund_id` separates them.
