# A failed thread creation broke a link permanently

`thread_limit_breaks_link`. An independent model, testing faults of the environment, made `pthread_create` fail for 3 s during a reconnection. The link never connected again.

**Cause.** The link had recorded a connection whose start then threw `OutOfMemoryError`, so nothing ever closed it. By the code, SOFAJRaft's timers end in the same way, since each is started by the previous one's task.

**Fix.** The error fails that connection attempt like any other. Raft's callbacks and timer tasks are submitted again after 100 ms. Halting instead would restart a process that probably cannot create its threads either.

**Tests.** `TransportTest.call_threadCreationFailsOnce_connectsAgain` and `JraftTimerFactoryTest`.

**Reproduction.** It failed on 0.6.0, and passes with the fix.

**Cost.** None.
