# An added shard, and a node with a damaged clock file, trusted wrong clocks

An independent model, checking the promises about clock steps, found both holes before 0.6.0, whose manual only documented them.

**Cause.** An added shard took its first confirmed time from its own clocks if shard 0 did not answer within 15 s, or if its leader changed after the first entry. `clock.json` had no checksum, and a malformed one reset the cap to the wall clock.

**Fix.** An added shard waits for shard 0 without a timeout, under every leader until it has a confirmed time. `clock.json` has a checksum. A node with a damaged one reports no time until its shards supply one. A file of 0.6.0 is still accepted.

**Not fixable.** If a majority boots with clocks ahead, records keep those dates: the nodes cannot tell that from an outage.

**Tests.** `InheritedTimeTest` and `ClockSimulationTest.nodeClock_damagedFileAndSteppedClock_takesTheTimeFromItsShards`.

**Cost.** An added shard does not start while shard 0 is down. A sole node with a damaged file resumes at the time of its last entry, and after over 10 minutes needs `confirm-time`.
