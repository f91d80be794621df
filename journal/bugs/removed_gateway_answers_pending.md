# A removed gateway answered `pending`

`removed_gateway_answers_pending`. An independent model, testing gateway removal, uploaded to a removed gateway that still ran. It answered `pending` for payments that never settled.

**Cause.** `pending` needed only the gateway's own spool.

**Fix.** It now needs a second copy on a node, which was added for `pending_lost_with_gateway`. Nodes refuse a removed gateway, so it answers `retry`.

**Test.** Those of the second copy. The reproduction failed before it and passes now.

**Cost.** None of its own. The gateway's `/ready` stays 200 until it is stopped.
