# One harness for the Python scripts

`tools/known-issues` had grown from the finders' reproductions, with its own protocol code, client, process control and proxies beside those of `tools/history-check`.
Every change of the wire format had to be made twice, and its scripts of fixed bugs ran in no CI, so they could rot unseen.

| Option | Verdict |
|---|---|
| Delete the scripts that have a Java test | Most of those tests cover one class, and the scripts a whole operator procedure. |
| Port the scripts to the history check's cluster | It has exactly three nodes and three gateways. The scripts need 1 to 6 nodes. |
| **Share the processes, client, protocol and proxies, and keep a thin layer for layouts** | The scripts changed in imports and method names, and the harness as described below. |

The layer keeps its own `LD_PRELOAD` library, since it injects spool faults, which the history check's does not. Scripts no longer write a history of their requests, which none read.
Tickets' parity hints are now random, allowance requests are repeated, and the default heaps are the history check's.

The port also loosened four things unnoticed, which an independent model found in the diff. All are as strict as before again: `wait_until` made one more call after its deadline,
the timeout of commands rose from 180 to 300 s, `post_packets` accepted too few results, and the first node was not kept off the gateways' cores.

CI runs the scripts of fixed bugs beside the Java tests, one for every four cores. Four that saturate cores run only by name; they test a dating of uploads that the expiry margin has replaced.
