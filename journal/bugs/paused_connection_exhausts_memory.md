# A paused TLS connection was read without limit

`paused_connection_exhausts_memory`. An independent model, testing the [new TLS filter](crlf_after_body_closes_connection.md), pipelined requests on 64 connections. The gateway grew by 930 MiB. No release had this bug.

**Cause.** The filter turned automatic reads off, but Netty's TLS handler asks for more whenever a read yields no message. Each resumed request also turned them on again.

**Fix.** The filter ignores such reads while it is full, and turns automatic reads off again after each request.

**Test.** `ListenersTest.publicListener_clientPipelinesBehindHeldRequest_isBlockedByTcp`. The script failed before; the growth is now 10 MiB.
