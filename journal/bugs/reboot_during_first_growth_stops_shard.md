# A reboot during a shard's first growth stopped it

`reboot_during_first_growth_stops_shard`. An independent model, testing the new founding rules, rebooted a shard's only member while its second one caught up. `status` never confirmed the member. The fix for [empty disks](empty_disk_founds_second_ledger.md) had introduced this.

**Cause.** The log named one member and the topology two, and the confirmation required one in both.

**Fix.** It also accepts a second placed node that answers and has not joined. Letting the replica continue once all desired members have answered was rejected: an old image and two empty disks would then roll a shard of three back.

**Test.** `ShardStatusTest`. The reproduction failed before and passes now.

**Cost.** If the second node is down too, the shard waits for it or an override.
