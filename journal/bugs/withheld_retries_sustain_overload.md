# Late packets kept a gateway overloaded, and with it expiry held

`withheld_retries_sustain_overload`. Found by a model, tracing a recorded history at twice the capacity.

**Symptom.** The load ended after 45 s, and all timely payments were decided after 170 s. The gateways still refused packets, and 65,000
late ones had no verdict when their clients gave up after 218 s. Expiry was released only by the limit of 4 minutes for refused packets.

**Cause.** Refused packets hold expiry and wait for spare capacity. Late packets wait for expiry, with a `Retry-After` of 0, and each
repetition is verified again. Their clients alone used up the capacity.

**Fix.** Within 30 s of a refusal, an answer with a withheld packet has a `Retry-After` of 20 s.

**Other options.** Caching the answer for 5 s would still cost twice the capacity here, and for longer would delay the receipt of a timely
copy. Replaying refused packets during an overload takes capacity from phones that wait.

**Test.** `PacketPipelineTest.uploadPackets_shardWithholdsOneDuringOverload_*` failed without the fix. The runs are in [the recorded
histories](../recorded-histories.md).

**Cost.** During an overload, a phone that carries a late packet waits 20 s before any further request.
