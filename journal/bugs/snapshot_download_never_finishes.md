# A large snapshot download never finished

`snapshot_download_never_finishes`. An independent model, testing replication with a throttled disk, saw a download stop at 41.5 of 62 MB while the node read the same files again and again.

**Cause.** Each new snapshot of the leader, at least every 10 minutes, starts a new attempt, and each attempt first verified everything received so far.

**Fix.** `VerifiedFiles` keeps each file's passed checks across attempts, for downloads and for repairs. After a restart the files are read once more. A longer call timeout was rejected: it keeps an old snapshot on the leader, and the follower needs a newer one afterwards anyway.

**The first fix failed the reproduction.** All 62 MB arrived, but a second pass then read them again for the checksums inside the files, which took longer than the 750 s that the reproduction waits. The manifest's checksum is now computed on the received bytes, and each segment or table is read back once, at its arrival.

**Test.** `SnapshotDownloadTest.download_secondAttempt_readsNoVerifiedFileAgain`.

**Reproduction.** It failed on 0.6.0. With a disk that needs 900 s to read the snapshot once, the replica has now caught up 986 s after the start of the run.

**Cost.** Damage to a file after its check is found by reads and by the scrubber, as for any file at rest.
