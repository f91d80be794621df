# Pending payments expired while their gateway was cut off

`pending_expires_while_gateway_is_cut_off`. An independent model, testing recorded histories, cut a gateway off for 75 s. Ten payments that it had answered with `pending` before their deadline got a final `expired`.

**Cause.** A gateway that stopped reporting held expiry for 45 s if it had been idle, and otherwise for an hour.

**Fix.** A gateway holds expiry until it reports again or leaves the topology. The leader chooses the limit, so no format changes. `status` and `OffpayGatewayHoldsExpiry` name the gateway and the remedy. A longer timeout was rejected: a shard cannot tell a dead gateway from an isolated one, so every timeout loses some payment.

**Not fixable.** A gateway without any link cannot settle a packet within 30 s. It can only avoid answering `pending`.

**Tests.** `GatewayBacklogsTest` and `DeliveredPaymentTest.escrow_idleGatewayStaysDown_isHeldAndReportedUntilItReturns`. They replace the tests of the two timeouts.

**Reproduction.** On 0.6.0 all ten payments expired. With this fix alone they settle once the link returns, but its other check, a settlement within 30 s, needs a second copy of each packet.

**Cost.** While a gateway is down, no expired allowance returns its escrow, and archives are not truncated.
