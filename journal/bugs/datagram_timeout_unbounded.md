# One late datagram made a phone wait for minutes

`datagram_timeout_unbounded`. Found by an independent model, running the fault campaign on overloaded cores.

**Symptom.** 11 uploads still waited 7 minutes after the cluster was healthy. Each had measured a round trip of 38 to 60 s.

**Cause.** The round trip was the maximum of all answers, each repetition doubled the timeout that follows from it, and HTTPS takes over only
when the datagrams have failed.

**Fix.** The round trip counts as at most 2 s, and an exchange ends after 30 s in any case, so the rest goes over HTTPS.

**Test.** `DatagramExchangeTest.exchange_oneLateAnswerThenLosses_repeatsSoonAndEndsAfter30Seconds`. The campaign's run was not deterministic, and was not repeated.

**Cost.** On a path with a round trip above 3 s, datagrams are repeated without need. The benchmark's phones behave the same.
