# Uploads of very short packets exhausted a gateway's heap

`short_packets_exhaust_gateway_heap`. An independent model, testing the gateway, sent uploads of 1,024 four-byte packets on 8,400 connections. A gateway with 1 GiB of heap hung in full collections or exited.

**Cause.** The byte budget charged a request its length, but the objects of a packet take the same memory however short it is. The spool's limits and the backlog of hang-ups also count bytes.

**Fix.** An upload is admitted, and stays charged, for at least as many whole packets as it announces in its first three bytes. A packet too short to hold a signed payment still gets its verdict, but is never spooled. Datagrams were bounded already, because each must be as long as its answer.

The same model saw in the code that an upload which still owned packets after its answer kept its request and connection, which nothing charged. It now drops them (`PacketPipelineTest.submitUpload_ownsPacketsAfterAnswer_keepsNoReferenceToSender`).

**Tests.** `UploadHandlerTest.post_manyShortPackets_needRoomForAsManyWholeOnes`, `PacketPipelineTest.submitUpload_senderOfShortPacketHasDisconnected_spoolsOnlyWholePackets`. The script failed before and passes now.
