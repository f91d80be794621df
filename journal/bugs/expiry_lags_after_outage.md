# Expiry lagged after a short outage

`expiry_lags_after_outage`. An independent model, testing recorded histories, rebooted all nodes after 60 s. A packet first uploaded 30 s after its deadline then settled.

**Cause.** The confirmed time skipped the interval between leaders on different boots, and regained it at 5%.

**Fix.** Each node keeps a `TimeLowerBound`: the latest confirmed time that it has seen plus its own uptime, saved in `clock.json`. A gateway's report is such a bound too, and counts for gaps of up to 10 minutes. A leader confirms the earlier of the bound and the majority's clocks, so a lying gateway cannot pass those.

**Rejected.** Inserting a reading with the uptime at which the last entry was applied counts the interval twice if two entries are in flight.

**Not fixable.** If no monotonic clock spans the outage, 60 s of outage and clocks 60 s ahead are the same state. Expiry then waits for `confirm-time`, and `OffpayTimeUnconfirmed` asks for it.

**Test.** `ClockSimulationTest.time_processesRestartAfterAnOutageWithAnotherLeader_isConfirmedAtOnce`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** Two more fields in `clock.json`.
