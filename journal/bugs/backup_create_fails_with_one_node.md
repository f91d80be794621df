# `backup create` failed with its source

`backup_create_fails_with_one_node` was found by an independent model, testing backups and restores. A killed leader ended the command, and its
repetition refused the partial files.

**Cause.** Only damage led to another attempt.

**Fix.** A failed source leads to up to three attempts, each with the current leaders. A failure empties the directory.

**Test.** `BackupTest.create_sourceIsKilled*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one run with
the fix.

**Cost.** An attempt downloads every shard again. A killed command still leaves its files.
