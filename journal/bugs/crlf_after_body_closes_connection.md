# TLS alerts were recognized by their length

`crlf_after_body_closes_connection`, and known bug 25 (a half-closed client gets no answer). An independent model, testing release 0.6.0, sent an empty line in its own record, which closed 20 of 20 connections. A review of the code had found the converse.

**Cause.** A record of 19 or 35 bytes at the end of a read was taken for `close_notify`. An empty line has that length, and a padded, fragmented or TLS 1.2 alert does not.

**Fix.** The filter follows the record boundaries, and withholds every record while a response is due.

**Tests.** `ListenersTest.publicListener_pipelinedRequestsAndAlertInSingleBytes_answersEach` and `publicListener_emptyLineAsLongAsAnAlert_keepsConnection`. The script failed before and passes now.

**Cost.** A client counts as disconnected only from its FIN.
