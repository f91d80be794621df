# A sync with a section was answered after 5.2 s

`sync_answer_exceeds_timeout`. An independent model, testing release 0.6.0, crashed a slow leader 4.2 s after a sync.

**Cause.** The section's second began after the packets' 4.5 s.

**Fix.** The section also ends 4.5 s after the request.

**Tests.** `SyncServiceTest`, in virtual time. The script failed before and passes now.
