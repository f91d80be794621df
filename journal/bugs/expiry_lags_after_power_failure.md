# Open: expiry lags after an outage that no clock has measured

`expiry_lags_after_power_failure` and `dates_follow_clocks_that_boot_ahead`. An independent model, checking the promises about time, listed both.

**Reproduction.** After 60 s in which all nodes rebooted and all gateways restarted, a packet first uploaded 20 s after its deadline settled. After all nodes booted with clocks an hour ahead, a payment was dated 3,600 s in the future.

**Why neither has a fix.** In one execution, everything is off for an hour and boots with correct clocks. In another, it reboots at once with clocks an hour ahead. Disks, uptimes and clocks are equal in both, so the servers act alike. Right dates in the first are wrong in the second. Timely expiry in the first would irreversibly reject valid payments in the second. Dates therefore follow the clocks, and expiry waits for `confirm-time`. A late payment is still covered by its escrow.

**Fixed part.** An outage that [a node or a gateway has measured](expiry_lags_after_outage.md) needs no operator, and `OffpayTimeUnconfirmed` reports the others from a minute on.

**Checked again.** Withholding the doubtful payments instead of settling them was considered. In the execution with clocks ahead it would delay valid payments without bound, so it only moves the violation. The gateways' wall clocks are no witness, because they share the nodes' time source. `ClockSimulationTest` asserts exact times again for the case with a running gateway, and the exact lag for the case without one.
