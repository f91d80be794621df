# Pipelined uploads were lost when their client left

`pipelined_uploads_lost_at_close`. A lead of an independent model, testing packet ownership.

**Symptom.** Clients sent five uploads on one TLS connection without waiting, and closed or reset it once TCP had acknowledged everything.
460 of 3,090 payments never settled. The shipped clients do not pipeline.

**Cause.** A failed read or write closed the connection, with the requests that waited in its buffers.

**Fix.** Neither closes a connection that has unread input. Its uploads are handled as hang-ups, one at a time, and its other requests are skipped.

**Test.** `UploadHandlerTest.post_clientPipelinesUploadsAndLeaves_settlesEach` failed before. The reproduction now loses none.

**Cost.** Such a connection keeps its descriptor until its last upload is answered.
