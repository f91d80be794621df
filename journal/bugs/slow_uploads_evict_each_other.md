# Slow uploads evicted each other

`slow_uploads_evict_each_other`. An independent model, testing the gateway, ran 600 relays at 50 kB/s. No upload completed in 45 s.

**Cause.** A client counted as stalled 1 s after its first byte, so each newcomer evicted the upload closest to completion.

**Fix.** Progress moves a deadline, which allows for one TLS record at 4 KiB/s and a minute in all. An upload reserves its whole length or waits. It does so only after 16 KiB, since otherwise heads alone could take the budget.

**Tests.** `ByteBudgetTest`, `UploadHandlerTest.post_headsWithoutBodies_reserveNothing`. The latter had passed when heads did reserve their length, because a later fix lets a fast upload pass them. It now also requires an unused budget, and fails then. The script now completes 1,535 uploads and drops none.

**Cost.** A stalled client keeps its lease for up to 5 s instead of 1 s.
