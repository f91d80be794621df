# One table behind the JSON APIs

**Problem.** 35 endpoints each exist in a client, a route, an OpenAPI document and an access test. Four copies drift, and a route
without its role check leaks money.

**Options**, compared by reasoning, not built side by side:

| Option | Verdict |
|---|---|
| A written OpenAPI file and generated code | Generated clients bring their own I/O; the load generator needs signed requests without it |
| A written file, and a test that compares it with the routes | Still two copies of every field |
| `Endpoint` constants and self-validating records, with everything else derived | Chosen |

`EveryEndpointTest` iterates over the table, so a new endpoint fails until it has a valid example. That example is sent with
each wrong credential, then with the right one, then replayed, and the bodies are validated against the served schema.

**Decisions that came from counterexamples.**

- A retry must skip the policy check. Otherwise a stricter policy turns an issued allowance whose response was lost into a
  refusal, with the money in escrow. The gateway sees from the wallet's last sequence that the shard will not execute it again.
- A policy refusal first reads the current policy, so a relaxed limit works on every gateway at once.
- The memory budget is per endpoint. With one budget, balance reads waiting for a dead shard would displace everything else.
- A batch reports refusals by item, but fails as a whole on any unknown outcome. Clients then need only one retry rule.
- The guarantee wallet cannot change: its shard holds the record of what was paid, so another wallet would pay again.

**Bugs found.** Both the server and Vert.x's body handler answered `Expect: 100-continue`, and the handler decoded `curl -d`
bodies as forms, so a reference with `%` failed. Both headers are now removed first.

**Measured** once each, on a shared 32-core machine at a load average of 45 to 75, with 3 nodes and 2 gateways:

| | |
|---|---|
| Hot payee's statement, 10.2 million payments stored, 300 random cursors, 100 entries | p50 20 ms, p99 25 ms, max 81 ms (the first) |
| The same with 1,000 entries | p50 18 ms, p99 26 ms, max 30 ms |
| Its whole statement of 3.57 million entries, reconciled | 36 s |
| 5,000 balance reads, 2,000 allowances and 10,000 uploads a second for 15 s | every check passed; p50 0.2 s and p99 1.5 to 1.7 s for all three |

The last row misses 250 ms. The machine was oversubscribed, so it does not show whether these routes are the cause.
