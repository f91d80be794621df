# Uploads that wait for the byte budget are dropped at SIGTERM or on a reset (open)

`waiting_uploads_dropped`. An independent model, testing the admission of uploads, sent 650 uploads of 48 KB to a gateway with a full budget, and stopped it or reset the connections. About 1,800 of 6,500 payments never settled, and nothing was counted. The phones have no verdict, and still hold them. Release 0.6.0 discarded such uploads at once, with a 429.

**Cause.** An upload above 16 KiB waits undecoded, so the gateway does not know that it is complete, and discards it with its connection.

**Why it is open.** No fix was attempted. Admitting every waiting upload at a stop could exhaust the heap and lose the admitted ones too. The pipeline must instead spool and release its packets before the listeners close. A reset needs the buffered TLS records to outlive their channel.
