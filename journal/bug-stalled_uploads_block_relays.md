# Stalled uploads kept complete ones waiting for over 30 s

`stalled_uploads_block_relays`. An independent model, testing the [new admission of uploads](bug-slow_uploads_evict_each_other.md), stalled 2,500 uploads after 17 KiB. Most of six complete ones had no answer in 30 s. No release had this bug.

**Cause.** A client's time began at its admission, so each long-dead upload held its whole length for another 5 s.

**Fix.** The wait counts against a client that has not used it to fill the sockets' buffers. Such a client is late 0.3 s after its admission.

**Test.** `ByteBudgetTest.tryReserve_otherRequestHasWaitedUnread_evictsItIfItsClientSentLittle`. The script failed before. The six now settle after 0.9 to 9.3 s.

**What remains.** Release 0.6.0 answered within 0.2 s. By the code, uploads that stall after well over 48 KiB still hold their length for 5 s each, so thousands of them delay other large uploads. Small ones are not affected.
