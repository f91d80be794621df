# A damaged tail file hid a short log

`damaged_tail_file_hides_log_damage`. Found by an independent model, testing the core on a development build of 0.7.0.

**Symptom.** One node was lost, one lagged, and the third rebooted with a truncated log and a flipped bit in `tail`. `override-recovery`
took it for intact, and ten receipts were lost.

**Cause.** A `tail` that was empty or failed its checksum counted as no evidence of loss.

**Fix.** It counts as an unknown loss unless the recovery record of this boot vouches for the log. The file is created atomically with
content, so an empty one is damaged too.
A missing one still looked like a replica of 0.6.0, as a second independent model showed (`missing_tail_file_hides_log_damage`), so an empty
`tail.marker` now records that it existed. If both are deleted, nothing on the disk shows it.

**Test.** `RecoveryTest.start_rebootedWithAShortLogAndADamagedTail_*`, which fails without the fix. The script failed before and passes.

**Cost.** A replica that reboots with only its `tail` damaged needs its other members, as with a damaged log.
