# A timely upload to a paused gateway expired

`paused_gateway_expires_timely_upload`. Found by an independent model, testing the times of receipt.

**Symptom.** Two uploads reached the sockets of a gateway 3.8 s before their deadline, during a pause of 6 s. Both payments expired. No
release had this bug.

**Cause.** An upload was dated when it was read, so it looked late, and the first report after the pause released the hold.

**Fix.** After a gap of 1 s in its own activity, a gateway dates what it reads in the next 0.5 s, and its reports, at the start of that gap.

**Other options.** `TCP_INFO` gives the time of a connection's last data, but a client that gives up sends a TLS close after its upload,
which would make that look late.

**Tests.** `ArrivalTimeEstimatorTest` fails if the estimator ignores pauses, and `PacketPipelineTest.uploadPackets_deadlinePassesDuringAPause_*` if
the pipeline ignores the estimator. The finder's script failed before and passes now.

**Cost.** A late packet that arrives during such a pause settles from its escrow, because the gateway reads the same bytes in both cases.
Both checkers gained the excuse `gateway_pause` for exactly that, and count it.

## Reading took longer than 0.5 s

`paused_gateway_burst_expires`. An independent model sent 3,000 uploads of 100 packets during the pause, and about 6,000 of 15,000 payments expired.

**Fix.** The backdating now lasts until each event loop has polled its sockets often enough for the longest upload, and has run the handlers that it had deferred. An upload that began
to wait for the budget in that time keeps the early date. Waiting for an idle loop was rejected on paper, because an overload would then admit late payments without end.

**Tests.** `ArrivalTimeEstimatorTest.findEarliestArrivalNanos_readingTakesLongAfterPause_*` and `UploadHandlerTest.probeInput_*` failed with the probe ignored or emptied. The finder's script now
settles all 15,000.

**Cost.** Late payments settle for as long as that reading takes, at most a minute.

## Pauses under 1 s

`short_pause_expires_timely_upload`. An independent model paused a gateway for 0.8 s, and a payment that arrived 0.28 s before its deadline expired, 5 times of 5.

**Fix.** A gap of 0.2 s or more backdates what is read in the next 0.5 s. All 5 now settle, and `ArrivalTimeEstimatorTest.findEarliestArrivalNanos_shortPauses_*` failed without it. The cost is that a
payment up to 1.5 s late can settle after such a gap.

**Open** (`short_pauses_expire_timely_uploads`). The fix does not cover a pause under 0.2 s, or a series of short ones in which the gateway falls behind: with 0.02 s of running between pauses of 0.5 s, 697 of 800 timely
payments expired. Dating each upload by the last completed probe of the sockets should end both. That was not built: under overload a probe takes seconds, in which late payments would settle, and it needs the overload histories again.
