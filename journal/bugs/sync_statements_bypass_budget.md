# Statement pages in sync messages bypassed the byte budget

`sync_statements_bypass_budget`. An independent model, testing the gateway, synchronized 4,000 phones at once. Deposits failed with 503, and healthy shards counted as unavailable.

**Cause.** Only `GET` reserved its page.

**Fix.** A sync reserves the same amount while it reads a page. Without room it gets the rest of its section and `overloaded`. Neither reservation grows with the shard count.

**Tests.** `SectionTaskTest`. The script failed before. Now every probe succeeds; the slowest took 4.3 s on four shared cores.

**Cost.** Phones repeat refused pages.
