# `backup verify` skipped the packet copies

`verify_skips_packet_copies` was found by an independent model, testing restores. It called a backup intact whose copy of a `pending` payment had a flipped bit, and
the payment never settled.

**Cause.** Only a gateway decodes those files.

**Fix.** Each saved file ends with a checksum. `verify` fails on a mismatch. A restore warns and installs the file, since its other packets still settle.

**Test.** `BackupFaultTest.create_nodeHasPacketCopies_*` failed with the fix disabled.
The reproduction failed before and passes.

**Cost.** 4 bytes a file, in a directory that no release has written. Damage on the node before the download stays undetected.
