# A small clock step made payments expire early

`clock_step_expires_early`. An independent model, testing recorded histories, stepped all clocks 9 minutes ahead. Two minutes later, a payment got `expired` 3 s before its deadline.

**Cause.** The confirmed time approached any wall clock within 10 minutes at 5%, in order to regain the intervals between leaders.

**Fix.** From entry format 5 it gains at most 0.01% on the uptime, which covers an oscillator. The intervals between leaders are [measured instead](expiry_lags_after_outage.md).

**Rejected.** Slowing only the nodes' own clocks needs no format, but leaves the bug when a majority boots a few minutes ahead. Slowing them as well would keep dates wrong for weeks after a boot with clocks behind.

**Remaining.** Clocks that stay wrong cannot be told from drift, so they still gain 8.6 s a day. `OffpayTimeUnconfirmed` reports a gap of over a minute.

**Test.** `ClockSimulationTest.time_smallLastingStep_movesTheShardTimeGraduallyAndTheConfirmedTimeByDriftOnly`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** An outage during which every node reboots and every gateway restarts is no longer regained within hours. Expiry is late by its length until `confirm-time`, which loses no money.
