# A recreated shard deleted unread events

`recreated_shard_deletes_unread_events` was found by an independent model, testing backups and restores. Retention on a shard that the backup lacked
ignored a registered consumer.

**Cause.** Only `add-shards` copied the consumers to a new shard.

**Fix.** A restore adds shard 0's consumers to every shard that lacks them.

**Test.** `RestoreTest.restore_savedOrLostConsumer_*` failed with the fix disabled. The reproduction now ends at the `cursor_lost` that every consumer
gets. A version that commits as instructed, after retention has passed, failed on 0.6.0 and passed with the fix.

**Cost.** None.
