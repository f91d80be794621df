# An interrupted `add-gateway` left a key holder outside the topology

`interrupted_add_gateway_leaves_key_holder`. An independent model, testing operations, killed `topology add-gateway` between its key ring update and its topology update, and repeated it. The first directory received every later bank key, and `topology remove` refused it.

**Cause.** The repetition skipped the used id, and a removal needed a member. An interrupted `add-node` left a valid certificate in the same way.

**Fix.** An addition first revokes each lower id of its kind that the topology lacks, and takes it out of the key ring. `topology remove` does the same for a server that has a certificate but is no member. Reusing the id was rejected, because a server that 0.6.0 removed leaves the same files.

**Test.** `InterruptedTopologyChangeTest.addGateway_*`, which fails without the fix. The reproduction passes now.

**Cost.** As at any removal of a gateway, an unfinished key rotation must be repeated.

**With an older `offline/`,** which lacks the interrupted gateway's certificate, the next addition chose the same id and failed, and `topology remove` did not know it.
An independent model suspected that. Both now also look for the id in the key ring. `addGateway_interruptedWithAnotherOfflineDirectory_*` failed without that.
