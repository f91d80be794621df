# A stale gateway refused a valid enrolment code

`stale_gateway_refuses_enrolment_code`. Found by an independent model, testing the operator's tools.

**Symptom.** A gateway that had missed a rotation answered `invalid_enrolment_code`.

**Cause.** It checked only its cached key ring.

**Fix.** It reads the ring from shard 0 before it refuses.

**Test.** `PolicyShardOutageTest.enrol_*`. Reproduction with real processes: it failed on 0.6.0. It passes once its set-up no longer needs
`/v1/keys` from an isolated gateway.

**Cost and limits.** While shard 0 is down, a wrong code gets `unavailable`.
