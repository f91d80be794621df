# One harness for the Python scripts

`tools/known-issues` had grown from the finders' reproductions, with its own protocol code, client, process control and proxies beside those of `tools/history-check`.
Every change of the wire format had to be made twice, and its scripts of fixed bugs ran in no CI, so they could rot unseen.

| Option | Verdict |
|---|---|
| Delete the scripts that have a Java test | Most of those tests cover one class, and the scripts a whole operator procedure. |
| Port the scripts to the history check's cluster | It has exactly three nodes and three gateways. The scripts need 1 to 6 nodes. |
| **Share the processes, client, protocol and proxies, and keep a thin layer for layouts** | The scripts changed only in imports and method names. |

The layer keeps its own `LD_PRELOAD` library, since it injects spool faults, which the history check's does not. Scripts no longer write a history of their requests, which none read.
Tickets' parity hints are now random, as in the history check.

CI runs the scripts of fixed bugs beside the Java tests, one for every four cores. Four that saturate cores run only by name; they test a dating of uploads that the expiry margin has replaced.
