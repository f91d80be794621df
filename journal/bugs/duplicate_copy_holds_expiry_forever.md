# A timely copy behind a late one was never decided

`duplicate_copy_holds_expiry_forever`. Found by an independent model, recording histories under faults.

**Symptom.** A node's file held one packet twice, dated late and undated. The file was never finished, and a restarted gateway held its
shard's expiry without end. No release had this bug.

**Cause.** The second record joined the first one's task, which was withheld. It was then deferred, but each replay of the file joined them
again in the same order.

**Fix.** Such a copy is queued again at once, on its own.

**Test.** `PacketPipelineTest.replayCopies_timelyCopyFollowsLateCopyOfOnePacket_*` failed without the fix. The finder's script failed before
and passes now.

**Cost.** None.
