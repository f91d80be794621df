# A backlog report could miss a packet that moved between partitions

Known bug 16. A model that reviewed the packet path found it in the code. It was never seen in a run.

**Cause.** The report read one partition after another. A packet that moved to one already read was in neither, so its payment could expire.

**Fix.** The report reads all partitions under the lock that the removal of a file takes. Another order of reads would not do, because packets move in both directions.

**Test.** `SpoolTest.findOldestReceivedAtNanos_packetMovesToPartitionAlreadyRead_findsIt`.
