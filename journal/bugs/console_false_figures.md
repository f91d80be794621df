# The console showed unknown figures as facts

`console_false_figures`

**Found by.** An independent model, testing release 0.6.0 in Chromium. Its report has steps and no script.

**Symptom.** Rates read 0 when no gateway could be asked, and totals fell when one stopped. With a revoked certificate, the
console and `status` said that no shard had a leader. Copies counted as rejections, unloads as payments, and `retry` answers as
fast uploads.

**Cause.** Missing reports were summed as zero, and three labels claimed more than their counters measure. The audit's currency
also fell back to the default policy.

**Fix.** A sum reads "≥" or "–" if some or all of its sources are missing. A shard with a ready node that gives no report has an
unknown leader, and the node's problem names the certificate as a possible cause. Without a confirmed policy, amounts are minor
units. The first fix only relabelled the three counters, because gateways cannot count distinct payments.

Now each shard counts its unloads and its distinct frauds, and the console asks it. Forged, damaged and late packets leave no record, so
they are still counted as packets, and labelled so. Gateways count the requests that they answer without a verdict. The console takes each as
slower than every bucket, so a bound that it shows is true. It cannot time a receipt across a phone's retries, and then shows no percentile.

**Test.** `ConsoleTest`: `checkFailures`, and `console_manyLoadsThenARevokedCertificate_showsTheLiveAllowanceAndNoFalseOutage`.
`SettlementTest.readPaymentCounts_*`, `TrafficCountersTest`, and the latency in `ConsoleOutageTest`. The unconfirmed currency has no test.
In Chromium, `checkFailures` failed without the marks of partial sums, and the revoked certificate's test without the unknown leader.

**Cost.** Three rows in entry format 5, one written for each unload and fraud, and a query of each shard every 2 s while a console runs.
