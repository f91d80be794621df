# An unreadable sector was never repaired at a start

`unreadable_sector_is_never_repaired`. An independent model, testing replication with disk faults, returned EIO for one sector. In a cached document that ended the node. In the log, the vote or a manifest it failed the replica at every restart.

**Cause.** Only wrong bytes counted as damage.

**Fix.** A read error of an open file counts too; for a replica's files, after three attempts in a second. An error in opening it, such as a missing permission, does not. An unreadable last log segment is set aside with the other files, not cut or deleted like a torn write, because it may hold acknowledged entries.

**Tests.** `SegmentedLogTest.load_lastSegmentIsUnreadable_reportsDamageAndKeepsIt` and `DocumentCacheTest`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** A disk that fails reads for over a second during a start, but renames files, causes a needless recovery.
