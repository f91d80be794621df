# A stalled reader of a log stopped a shard

`blocked_log_output_stops_shard`. An independent model, testing faults of the environment, stopped reading a leader's standard error. Once the pipe was full, a payment stayed `pending` for 439 s.

**Cause.** Logging was synchronous, and blocked the thread that serves gateways. Heartbeats use another thread, so the node kept leading.

**Fix.** Servers log through a bounded queue that drops and counts events when it is full. It is flushed before an exit or a halt. Independently, a node whose server thread has run no task for 3 s counts as unreachable for gateways, and hands over its shards.

**Tests.** `NonBlockingAppenderTest` and `TransportTest.getRelayedGatewayShare_serverThreadIsBlocked_countsAllGateways`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** SIGKILL or an exhausted heap can lose the last log events.
