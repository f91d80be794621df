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
units. The three counters are unchanged, and their labels now say what they count: gateways cannot count distinct rejected
payments, or time a receipt across a phone's retries.

**Test.** `ConsoleTest`: `checkFailures`, and `console_manyLoadsThenARevokedCertificate_showsTheLiveAllowanceAndNoFalseOutage`.
The labels and the unconfirmed currency have no test.

**Cost.** None in formats or availability.
