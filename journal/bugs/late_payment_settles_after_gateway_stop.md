# Late payments settled while expiry was held

`late_payment_settles_after_gateway_stop`. An independent model, testing recorded histories, killed an idle gateway together with a leader. A packet first uploaded 100 s after its deadline settled. With a hold that has no timeout, that would have lasted for the whole outage.

**Cause.** One time decided both whether escrow may be released and whether a packet was late.

**Fix.** A gateway's report already says that it received no undecided packet before a certain time. If that is past the upload deadline while expiry is held, the leader does not propose the payment. The gateway answers `retry` and releases the packet, so late packets fill no spool. It keeps a packet whose time of arrival it does not know. When the hold ends, the payment has settled from a timely copy, or gets `expired`.

**Rejected.** A rejection during the hold could give one payment both answers, or reject a timely one. A time of arrival in each payment is more exact, but needs a new request format. `pending` would promise a settlement.

**Since then** the gateway [judges each packet by its own time of receipt](late_payment_settles_from_node_copy.md), and no longer the leader by reports.

**Tests.** The two `shardWithholds` cases of `PacketPipelineTest`, and `DeliveredPaymentTest.escrow_idleGatewayStaysDown_isHeldAndReportedUntilItReturns`. The reproduction expected `expired` during the hold. Its replacement expects no verdict then, and `expired` with the escrow returned afterwards.

**Cost.** A late packet gets no verdict while another gateway is down. A request sets a flag in a byte that 0.6.0 ignores.
