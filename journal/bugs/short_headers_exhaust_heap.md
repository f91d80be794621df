# Short header fields exhausted the heap

`short_headers_exhaust_heap`. An independent model, testing the gateway, sent heads with 4,000 empty fields. The gateway hung at about 2,500 connections.

**Cause.** Only the bytes of a head were limited, and such a head takes 350 kB of objects.

**Fix.** The decoder refuses the 101st header or trailer field with 431.

**Tests.** `HttpConformanceTest`. The script failed before and passes now.

**Cost.** A request with more than 100 fields no longer works.
