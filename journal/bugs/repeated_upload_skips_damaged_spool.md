# A repeated upload relied on a damaged spool record

`repeated_upload_skips_damaged_spool`. An independent model, testing release 0.6.0, flipped a bit of a record and uploaded its packet again. That got `pending` and never settled.

**Cause.** The spool skipped every packet that it remembered having written.

**Fix.** It first compares the file with the checksum of what it wrote, once in each commit.

**Tests.** `SpoolTest.appendPackets_repeatedAfterItsRecordWasDamaged_isWrittenAgain`. The script failed before, and passes once it accepts `retry` from a gateway without a node.

**Cost.** Copies during an outage cause reads of their files, usually from the page cache.
