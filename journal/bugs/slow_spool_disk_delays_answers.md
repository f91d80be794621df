# A slow gateway disk delayed answers

`slow_spool_disk_delays_answers`, `upload_answer_exceeds_timeout`. Independent models, testing the gateway and histories, slowed its fsyncs. Answers took 5 to 7 s, with the receipts of healthy shards in them.

**Cause.** The answer waited for the spool without the sender's deadline.

**Fix.** At the deadline a packet that is still being written is answered as in progress.

**Tests.** `PacketPipelineTest.submitUpload_spoolWriteBlocks_answersInProgressAtTimeout`. Both scripts failed before and pass now.
