# Directories that are mount points or links were refused or mismeasured

| Fault | Fix |
|---|---|
| `init`, `backup create`, `follow` and `restore` took `lost+found` for content, and a failed download would have deleted it. | One listing leaves out what a file system creates. |
| A restore replayed the ledger beside its target, which for a mount point is another, small or read-only volume. | It replays inside the target's `.incomplete`. |
| The disk metrics missed a subdirectory on its own volume, such as the spool. | They report the fullest volume. |
| `cluster down --delete` failed on a mount point, and deleted only a link, leaving the keys. | It deletes the content. |
| `simulate merge` found no result below a link. | It follows links. |

**Test.** `BackupFaultTest.createAndRestore_linksToRootsOfNewVolumes_*` and `DiskMetricsTest`.
