# Steady readers of large responses evicted each other

`slow_readers_evict_each_other`. An independent model, testing release 0.6.0, read feed pages at 1 MB/s on 8 connections. Nine reads were cut.

**Cause.** A response's progress was never recorded, and one without room was cut after its head.

**Fix.** A response is written in slices of 16 KiB, each of which counts as [progress](slow_uploads_evict_each_other.md). A `GET` whose response exceeds 512 KiB gets 429 if that has no room.

**Tests.** `HttpListenerTest.sendResponse_readersProgress_evictsOnlyTheOneThatStalled`. The script failed before and passes now.

**Cost.** The refused page has already been computed.
