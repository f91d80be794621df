# An upload that waited unread could expire

`unread_upload_expires`. Found by a model, reading the code for other cases like that of a paused gateway. It was not reproduced with separate processes.

**Symptom.** An upload arrives before its deadline, and waits in its socket for the byte budget. The deadline passes meanwhile, and the payment gets `expired`.

**Cause.** An upload was dated, and held expiry, only once it had been read.

**Fix.** The listener measures each upload's wait for the budget. The longest holds expiry on every shard, and each upload is backdated by its own.
The time in which the gateway waits for the client does not count, or a slow client could stop expiry.

**Test.** `UploadHandlerTest.post_deadlinePassesWhileUploadShareIsFull_holdsExpiryAndSettles` failed with the wait taken as 0.

**Cost.** Expiry lags by the longest such wait. An upload whose rest was sent during its wait counts as received before that. A pipelined upload is still dated when its turn comes.
