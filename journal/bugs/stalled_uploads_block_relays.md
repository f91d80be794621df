# Stalled uploads kept complete ones waiting for over 30 s

`stalled_uploads_block_relays`. An independent model, testing the [new admission of uploads](slow_uploads_evict_each_other.md), stalled 2,500 uploads after 17 KiB. Most of six complete ones had no answer in 30 s. No release had this bug.

**Cause.** A client's time began at its admission, so each long-dead upload held its whole length for another 5 s.

**Fix.** The wait counts against a client that has not used it to fill the sockets' buffers. Such a client is late 0.3 s after its admission.

**Test.** `ByteBudgetTest.tryReserve_otherRequestHasWaitedUnread_evictsItIfItsClientSentLittle`. The script failed before. The six now settle after 0.9 to 9.3 s.

**Second fix.** Release 0.6.0 answered within 0.2 s, and no eviction rule can match that: a stalled client looks like a slow one for 5 s. But its reservation is unused memory. An upload without room for its whole length is now read on and charged for what has arrived, up to a quarter of the share for all such parts. Without that cap, parts could fill the share and none would complete. The six settle after 0.1 to 0.2 s. The test is `UploadHandlerTest.post_stalledUploadsHaveReservedAllRoom_passesThemBeforeTheyAreLate`.

**What remains.** By the code, uploads that stall at once with more than that quarter (24 MiB for each GiB of heap) beyond their first 16 KiB still delay other large uploads until they are evicted. Small ones are not affected.
