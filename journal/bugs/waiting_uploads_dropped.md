# Uploads that waited for the byte budget were dropped at SIGTERM or on a reset

`waiting_uploads_dropped`. An independent model, testing the admission of uploads, sent 650 uploads of 48 KB to a gateway with a full budget, and stopped it or reset the connections. About 1,800 of 6,500 payments never settled, and nothing was counted. The phones had no verdict, and still held them. Release 0.6.0 discarded such uploads at once, with a 429.

**Cause.** An upload above 16 KiB waited undecoded, so the gateway did not know that it was complete, and discarded it with its connection.

**Fix.** A failed read no longer closes the connection of a waiting upload. It only ends the input, as a close does, and Linux still delivers what arrived before the reset. A stopping listener admits waiting uploads up to 1.5 times their share, since the other shares are then idle, and waits for them for up to 15 s. The pipeline spools them unopened, which frees their memory after one fsync, however slow the shards are. What is left after that time is logged.

**What remains.** At the connection limit a waiting upload can still be closed, and is counted. Protecting it would let stalled uploads hold every connection.

**Tests.** `UploadHandlerTest.close_uploadWaitsForFullShare_isSpooled` and `post_clientResetsWhileUploadShareIsFull_settlesOnceThereIsRoom`. The script failed before and passes now, with both triggers.

**Cost.** An overloaded gateway can take 15 s longer to stop.
