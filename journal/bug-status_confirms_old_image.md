# `status` can confirm an old image of a first host (open)

`status_confirms_old_image`. An independent model, testing the new founding rules, booted a grown cluster's first host from an image of the time when it was the only node. The image also held the operator's directory, and no other node answered. `status` on that host confirmed the sole member, which then gave a second receipt for one serial. On 0.6.0 this needed no command, and happened with the other nodes running.

**Cause.** The node, the gateway and `cluster.json` were rolled back together, and nothing newer was reachable.

**Why it stays open.** Every file and every message then equals that of an ordinary reboot of a one-node cluster, so no check can tell them apart. Only a person can. Requiring `override-recovery` for each such start would stop `cluster up` and the documented restore for every one-node cluster, and an operator who gives it after every reboot would give it here too. That was not implemented.

**Avoidance.** Delete images of the first host once the cluster has grown.
