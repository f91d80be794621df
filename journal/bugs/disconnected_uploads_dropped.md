# A burst of hang-ups was dropped although the spool had room

`disconnected_uploads_dropped`. An independent model, testing the gateway, had 90 relays send 1,000 packets each and disconnect. Up to 24,750 valid payments never settled, and nothing was counted.

**Cause.** The spool refused appends beyond 16 MiB of unwritten bytes, and the refusal became a `retry` for a sender that had gone. More generally, the answer ended the ownership of a packet.

**Fix.** `Upload` owns its packets, and a lease of the byte budget, until each is decided or durable. That lease replaces the limit on unwritten bytes. A failed append is repeated every second, and its packets are replayed from memory meanwhile. An unlimited spool was rejected, since junk could fill the disk.

**Tests.** `PacketPipelineTest.submitUpload_senderHasDisconnectedAndSpoolCannotWrite_settlesFromMemory`, `SpoolTest.appendPackets_burstOfLongPackets_isDurableInBoundedFiles`. The script failed before and passes now.

**Cost.** With a failed disk and an unavailable shard together, such packets fill the budget, and the gateway stops reading uploads.
