# The gateway's heap did not grow

`heap_never_grows`. An independent model, testing the gateway, sent 4,300 slow uploads within the byte budget. The gateway ran hundreds of full collections at 406 MiB of a 4 GiB heap.

**Cause.** With `-XX:-UseAdaptiveSizePolicy`, the old generation grows only by a failed allocation's size. The budget assumes the maximum heap.

**Fix.** Only the adaptation at minor collections is off, and `-XX:MinHeapFreeRatio=50` sizes the old generation. The first attempt also turned it off at major collections, and the script still failed. Starting with the maximum heap was rejected: it does not help after `-Xms`, and garbage would fill half of the machine.

**Tests.** `GatewayJvmOptionsTest`: 240 MiB of live data gave a heap of 368 MiB before and 752 MiB after. The script now passes with 2 full collections, and its slowest probe took 0.4 s.

**Cost.** A full collection may also resize the young generation.
