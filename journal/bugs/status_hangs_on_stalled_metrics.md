# `status --wait` hung on a `/metrics` response that stalled in its body

**Cause.** Before JDK 26, `HttpRequest.timeout` ends with the headers. The console and the topology commands share this client, the only one on `java.net.http`.

**Fix.** The timeout covers the whole exchange, and cancels it.

**Test.** `MonitoringClientTest`.
