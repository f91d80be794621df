# The console was wrong around an outage

| Fault | Fix |
|---|---|
| Started during an outage, it showed `≥ 0` settled payments, and charted 0 new ones. | `–`, and a gap. |
| It missed the recovery's traffic, because a source's first report was only its baseline. | A gateway that is younger than the console starts from 0. For a shard, the end of its feed gives the payments since the console's start. |
| The latency chart was blank in an outage, as when idle. | A band marks polls with requests that got no verdict. |
| A style capitalized alerts, which can begin with a name. | It is removed. |

**Other options.** A replica reports its count without a leader, but a restarted one reports that of its snapshot, so the replay would have been charted as a burst.

**Test.** `ConsoleOutageTest` and `TrafficCountersTest.computeSample_firstReportOfAGateway_*`.

**Limit.** The feed is read for at most 200,000 events a shard, and its times are compared with the console's clock.

**A race in the first fix.** It subtracted the feed's sales from a count that it had read before the status, which can wait for seconds. A sale between the two reads lowered the
baseline, so the chart counted it twice. `ConsoleOutageTest` once summed 3 instead of 2, which fits that. A replica that was still replaying had been the first guess. `BaselineReader` now reads the count between
two equal states of the shard, and `BaselineReaderTest` settles a sale before each call in turn. A baseline that cannot be read is tried again at the next poll.
