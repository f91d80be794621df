# Repeated lost requests undid new API writes

`repeated_requests_override_new_api_writes` was found by an independent model, testing restores. After a restore, the bank locked out a phone and set a
limit by API, with the versions that it read. The repetition of lost requests reinstated the key and removed the limit.

**Cause.** The restored cluster reported versions that lost requests name too. [The](lockout_undone_by_lost_enrolment.md)
[commands](repeated_policy_overrides_newer.md) skipped them, and the manual asked API clients to add 1,000 or 100.

**Wrong guess.** Those fixes assumed that a server cannot tell a new request from a repeated one. But a new request names a version that it has read from the server.

**Fix.** Both versions continue above all lost ones, at a number that derives from the restore's time.

- The restore renumbers the policy's document, and records the range of lost versions in it. An update that names one of them is a repetition: the
  highest applies, until a new update closes the range.
- Rewriting every wallet would void the unused enrolment codes. So gateways report the higher `key_version` during the recovery period, in which a shard
  already accepts a future version. `lookup-batches` still has the stored one, which tells imports whether a wallet was enrolled.

A request with a version that the old cluster had already replaced remains a repetition.

**Further finds,** by another independent model, testing the earlier fixes:

- `second_restore_undoes_api_lockout`: the commands' jumps exceeded the manual's 1,000 and 100 after a second restore. The new versions exceed them, and the range has no limit.
- `unchanged_policy_skips_no_version`: `bank policy` sent nothing for the backup's own value, so a lost update undid it. It now does in a recovery period.
- `recovery_policy_times_out`: skipping 100 versions took `bank policy` 101 commits, which timed out on slow disks. It takes one, except after a restore by release 0.6.0.
  `RestoredBankTest.updatePolicy_byCommand_*` failed without that.

**Test.** `RestoredPolicyTest`, and `RestoredBankTest`'s `replaceKey_ofTheVersionThatWasRead_*` and `updatePolicy_byCommandToTheCurrentValue_*`, failed with the
fixes disabled. The first reproduction sent version 0 without reading it. One that reads it failed before and passes, as do the other three; the last two needed a step that confirms the currency of their empty backups.

**Cost.** A wallet read in a restored cluster takes one more call to its shard. Versions become large, and an unchanged `key_version` falls back when
the period ends. Until a wallet's first such replacement, its version does not show a concurrent enrolment or repetition.

## Gaps in the first fix

A third independent model found these, testing it, and reported that each reproduction failed.

- `repeated_policy_answers_lost_version`: the answer to a repetition had a lost version, so a new change that named it counted as repeated. It now has the stored version.
- `repeated_policy_command_blocks_latest_update`: a repeated `bank policy` counted as new, and the later lost update got `version_conflict`. The two invocations are equal, so a
  repetition needs `--former-version`; the reproduction passes only with it. Confirming the currency no longer outranks lost updates in that currency.
- `upgraded_restore_undoes_api_lockout`: the first fix had spared clusters that release 0.6.0 restored, whose `bank register` takes a `key_version` above 0 for an
  enrolment. They now report the higher key version too, and the policy's version plus 100 in their recovery period.

`RestoredPolicyTest` failed with either of the first two fixes disabled. For the third, `PoliciesTest` covers the policy's version; the key version takes the path of every restore. All three pass.

**Cost.** In the recovery period of such a cluster, release 0.6.0's `bank register` fails after registering until the tools are upgraded, and a policy update takes 101 commits.

**A regression** of the first of these, `stale_policy_answer_has_current_version`, was found by a fourth model: a retry was answered with the current version and its own, older policy, so an
edit of that answer undid a later update. While lost versions remain, such a retry now gets the current version with the current policy. `RestoredPolicyTest` failed without that, and the reproduction passes.

The fourth model found two more after a restore by release 0.6.0. `PoliciesTest` covers the first.

- `upgraded_policy_update_overwrites_newer`: adding 100 to every version gave one policy two valid versions, so a stale update got 200. Only a version up to 100 is raised now,
  and the reproduction passes. So if such a backup's version was above 100, a new update does not outrank the lost ones.
- `old_tool_cannot_register_after_upgrade` is the cost named above, and stays. That tool reads a `key_version` above 0 as an enrolment, and a lockout needs one above the lost versions, from the same field.

Both limits after a restore by 0.6.0 stay open, with the cases `upgraded_restore_undoes_new_policy` and `old_tool_cannot_register_after_upgrade`, which need that release.
