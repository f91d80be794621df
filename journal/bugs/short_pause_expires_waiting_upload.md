# Open: an upload that waits loses the date of a short pause

`short_pause_expires_waiting_upload`. Found by an independent model, testing the last fixes of 0.7.0.

**Symptom.** After one pause of 0.8 s across a deadline, a timely upload that waited behind another got `expired` in 3 of 3 rounds. After a
pause of 2 s it settled.

**Cause.** By the code, a pause under 1 s backdates only what is read in the next 0.5 s, whereas a longer one backdates by the time of
arrival.

**Fix.** Not attempted. Keeping short pauses in the history of long ones should end it.

**Test.** The known issue's case of this name, which runs on demand.
