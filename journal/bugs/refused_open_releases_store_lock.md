# A refused second open released the lock of a store

`refused_open_releases_store_lock`. Found by an independent model, testing the phone libraries of 0.6.0.

**Symptom.** After one process had opened its `FileWalletStore` twice, another process could open it, and both used one serial.

**Cause.** The refused open closed its own descriptor of the lock file, which releases all POSIX locks of the process on that file.
`FileRelayStore` did the same. The `DirectoryLock` of the servers already avoided it, but phones cannot depend on that module.

**Fix.** Both stores use `LockFile`, which refuses a canonical path that the process has open before it opens a descriptor.

**Test.** `StoreLockTest` opens the store from a second process, and failed before the fix. The reproduction now passes.

**Cost.** None.
