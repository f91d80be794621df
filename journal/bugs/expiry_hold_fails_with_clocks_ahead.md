# The expiry hold had no effect while the clocks were ahead

`expiry_hold_fails_with_clocks_ahead`. An independent model, testing recorded histories, rebooted two of three nodes with clocks an hour ahead. A link failure of 15 s then made ten `pending` payments expire.

**Cause.** Gateways reported in shard time, but the reports limited the confirmed time, which was an hour earlier.

**Fix.** A leader answers reports with the confirmed time, so gateways of either release report in it. A report that is over 2 s ahead of it was derived from a 0.6.0 leader, and is ignored. Subtracting the current gap was rejected, because the clocks can step back between a report and its use.

**Tests.** `ClockStepTest.expiry_machinesBootWithLaterClocks_waitsForConfirmation` now pauses the gateway, and `GatewayBacklogsTest.recordReport_aheadOfTheConfirmedTime_releasesNothing`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** None.
