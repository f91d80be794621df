# A phone that has never sold still takes a relay's outdated deny list (open)

`new_seller_takes_stale_deny_list`. Found by an independent model, testing the fix of `stale_deny_list_replaces_current`.

**Symptom.** A phone that had never requested a payment synchronized after a payer's activation, met a relay with the list of the freeze, and declined
that payer in its first sale. No money moves wrongly, and the next synchronization ends it.

**Cause.** Such a phone synchronizes by datagram, whose status has the list's checksum and not its date.

**Why it stays open.** Taking the bank's time for the date was tried, and made sellers accept frozen payers during an outage. The status has no spare field.
A gateway could report a wrong checksum whenever its list is old, but that sends every buyer to HTTPS during a shard's outage. It needs a
new version of the datagram, which was not built.

**Test.** The expected failure `new_seller_takes_stale_deny_list` in `tools/known-issues`.
