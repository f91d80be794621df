# A spool file with a bad block stopped holding expiry for its readable packets

`bad_block_releases_undecided_packets`. Found by a model reading the code for the effect of a second bad block. It was not reproduced on real servers.

**Cause.** Such a file held expiry for 20 s after its first failed read, even if its shard had failed again and its readable packets were undecided. A file without any readable
block started no check of the nodes' copies, which could therefore expire after its hour.

**Fix.** The file holds expiry until its readable packets are decided, and any failed read starts the check.

**The second bad block** needs no further check. A file takes no append after its first replay, so the first check covers the copies of all its packets.

**Test.** Both cases of `UnreadableFileTest.replay_unreadableBytesAndNoDecision_*` failed without the fix.

**Cost.** An unreadable spool file now also makes its gateway wait for a silent node.
