# A timely pipelined upload expired

`pipelined_upload_expires`, found by a model reading the code, and `pipelined_upload_expires_behind_waiting_one`, by an independent model testing the byte budget.

**Symptom.** An upload arrived 1.5 s before its deadline, behind three others on its connection, whose shard was paused. It got `expired`.

**Cause.** A request was dated when its turn came, and held no expiry before.

**Fix.** A timer runs from the first byte that has to wait until the gateway has caught up with the socket. It backdates that connection's uploads and holds expiry.

**Limit.** The bytes in a socket have no times, so a client that never lets the gateway catch up could hold expiry without end. The timer therefore stops at 30 s, plus the
longest wait of one upload for the budget. An upload behind more than 30 s of its own client's requests is still dated too late.

**Test.** `UploadHandlerTest.post_deadlinePassesBehindEarlierRequestsOfItsConnection_*` failed without the fix. The first script got `expired` before and a receipt after, and the second passes.

**Cost.** A client that pipelines without a pause delays expiry by up to 30 s, and its payments settle from their escrow up to that long after the deadline.
