# Open: three exceptions to final answers

`refused_key_removal_is_applied`. Known from [the design of final answers](final-answers.md). The options were reasoned through, not built.

- **A refused key removal for a future version is applied if a copy arrives at that version.** The copy has the same bytes as a later
  lock-out of a stolen phone, which must succeed. Skipping refused versions would separate them, but clients and the restore rely on
  versions that increase by one. A fix needs an idempotency key in the request. The phone must enrol again; nobody gains access.
- **`unknown_wallet` for a shard that does not exist is not stored.** A copy is applied only if that shard is added and assigns exactly
  that id. Storing it on shard 0 would make every write to an added shard depend on shard 0.
- **A new key's first refund without an id can be taken for the old key's retry.** The two are equal in every signed field but the key,
  and paying twice is worse. A `refund_id` separates them.
