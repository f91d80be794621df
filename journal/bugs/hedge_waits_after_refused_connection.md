# Refused connections beside a silent gateway cost seconds each

`hedge_waits_after_refused_connection`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** With one paused gateway and four stopped ones, a call took 16 s.

**Cause.** A failed attempt was not replaced while another was open, and still doubled the next delay.

**Fix.** It is replaced at once, and only open attempts double the delay.

**Test.** `ApiClientTest.execute_silentGatewayBeforeUnreachableOnes_skipsThoseAtOnce`. Its first version sent a bank call, which is never
hedged once connected, and so timed out with the fix too.
The second allowed 20 s, and so passed without the fix. It now allows 12 s.

**Cost.** None.
