# The national storm with one intake and balanced leaders

## Questions

[The first run at full size](national-full-size.md) failed through one saturated leader, an overload that fed itself, and statements. Each has been redesigned, and tried on one machine with
three to six nodes. That cannot answer:

1. Do leaders spread evenly over ten surviving nodes of uneven speed, so that the same 10,000 phones a second keep a p99 of 2 s through a site's loss and return?
2. What does the shorter dispatch period cost with 24 gateways and 30 shards on a real network, and what limits 25,000 phones a second now?

The smallest cluster that answers them is the first run's: 216 server cores and 96 for the generators.
