# Nobody could pay a new seller whose clock was ahead

`enrolment_ignores_clock_error`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** With her clock 31 days ahead, every payer found no allowance valid at the time of her request.

**Cause.** The enrolment did not measure the clock's error.

**Fix.** It ends with a balance read, which does. If only that read fails, the enrolment stands and the first synchronization measures it,
as in the web wallet.

**Test.** `OnlineWalletTest.enrol_clockAhead_requestsAtTheBanksTime` failed before the fix.

**Cost.** One or two more requests in an enrolment.
