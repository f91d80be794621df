# An unreadable second copy held expiry without a limit

`unreadable_copy_holds_expiry`. An independent model, testing disk faults, made reads of one file in a node's `packet-copies/` fail, and later restarted a gateway. No escrow of that shard returned, and a payment 75 s late settled. No release had this bug.

**Cause.** A starting gateway holds expiry while a node lists copies, and the node listed a file that it could never hand out. One bad sector also withheld the file's other records.

**Fix.** The node hands out the readable blocks, keeps the file until it has read all of it, and lists it for only 30 s, which is how long gateways wait for a silent node.

**Test.** `PacketCopyServiceTest`. The script failed before and passes now.

**Cost.** If its gateway's disk is lost too, a payment in a block that stays unreadable for over 30 s can expire.
