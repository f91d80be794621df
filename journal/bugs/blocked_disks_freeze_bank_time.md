# Phones got an old time while a shard could not commit

`blocked_disks_freeze_bank_time`. Found by a recorded history of topology changes and blocked disks.

**Symptom.** With the disks of a majority blocked for 35 s, 661 statuses had a `bank_time` that was over 30 s old. Phones set their clocks
by it.

**Cause.** A shard's time advances with its log entries. A leader that cannot commit still proves by heartbeats that it leads, and so
answers reads.

**Fix.** A leader that has applied no entry for 15 s refuses queries, as it would without a majority. Documents and what a backup needs are
still served.

**`read_after_pause_gives_old_time`.** An independent model, testing that fix, paused all nodes for 25 s and then read a time that was 28 s old: an election or an old entry restarted the 15 s. The age
is now that of the entry's proposal, and a new leader answers once its own first entry is applied. The finder's script failed before and passes now. `LedgerStateMachineTest` fails if an election renews the time.

**Other options.** Adding the elapsed uptime to each reply would keep reads available, but the ledger's queries would need a clock, and
their time could exceed that of the next entry.

**Test.** `SlowNodeTest.allDisksBlocked_*` failed without the fix.

**Cost.** Balances of a shard are unavailable once it has been unable to commit for 15 s. Until then, a phone can adopt a time that is up to
15 s old.
