# Removing a gateway stranded its spool

`remove_gateway_loses_spool`. An independent model, testing operations, removed a gateway that was paused or still starting. The command succeeded, and 200 `pending` payments never settled.

**Cause.** A missing answer, or a metric that was not yet registered, counted as an empty spool.

**Fix.** `topology remove` needs the gateway to be ready and to report an empty spool. `--discard-spool` removes a lost or stolen one.

**Test.** `OperatorCommandsTest`. The reproduction fails on 0.6.0 and passes now.

**Cost.** Removing a dead gateway needs the new option.
