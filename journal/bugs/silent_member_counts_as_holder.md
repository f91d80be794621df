# A silent member counted as a holder of the archive

A replica that has left its shard deletes its files once the members hold the archive. It counted a member that had never answered as complete, because nodes of 0.7.0 never answer.
A timeout, or a restart of the leaving node while the new member was recovering, was thus enough to delete one of few copies. `SharedFileTest` reproduced that with no member answering.

The reverse case was found by reading. A member that died while it was fetching counted as incomplete for ever. The leaving replica stayed, and healing gives no replica to a node that still has its former one.
With one spare, the shard would have kept two working replicas until an operator came.

Now a majority must confirm in one round, each with a log that proves the removal, since an empty replica also lacks no bytes. A fetching member that falls silent counts for 5 minutes.
Waiting for every member was rejected, because any dead one would block healing in the same way. During an upgrade, a leaving replica keeps its files until a majority runs 0.8.0.
