# What no restore recovers

An independent model collected these limits from the manual and [this journal](../restore-order.md). They stay open.

**Writes after the backup's end.** A write that only destroyed disks hold, and that nobody repeats, leaves no input from which a restore could
derive it. Only a follower that confirms each commit would prevent that. It would be a further replica, and its outage would stop the bank.
For the same reason, a restored ledger cannot know that a balance was withdrawn until that withdrawal is repeated.

**`outdated_offline_changes_wallet_ids`.** With a backup and an `offline/` from before `add-shards`, and without `--shards`, 4 of 8 repeated
registrations got other ids in one run. Key revocations after both are forgotten in the same way.

Take two histories that differ only in an `add-shards` after both copies were made. The restore gets the same files and the same repeated
requests in both, but the right ids differ. So no restore is right in both.

- Refusing an `offline/` that is older than the backup would not detect this case, and would block restores whose backup has all that is needed.
- The missing fact can only come from the bank. So a repeated registration now names its id as `former_wallet` (`RegisterFormerWallet`, entry format 5),
  and the manual asks for it. The shard checks that the id derives from the reference. If its shard is missing, the answer says to restore again with `--shards`.
  `RestoreTest.register_formerWallet_*` failed with the fix disabled.
- Requiring the field after every restore would stop each existing bank system's registrations during a disaster. The expected failure omits it.

**Cost.** An optional field, which gateways of earlier releases do not know.

The neighbouring cases in which the files do hold the answer are fixed: [enrolment keys](restore_forgets_enrolment_revocation.md),
[an interrupted `add-shards`](interrupted_add_shards_changes_wallet_ids.md) and [shards added later](added_shards_strand_lost_wallets.md).
