# A paused server stayed unresponsive

`paused_server_stays_unresponsive`. Found by two independent models, testing the expiry hold.

**Symptom.** In 1 of 5 runs, a gateway never answered again after a SIGSTOP of 15 s. In 3 runs of another script, a resumed node still had
its copy file 30 s after SIGCONT, and in one of those 14 timely `pending` payments expired. It happened once more after the fix of `bad_sector_expires_pending`. No logs were kept.

**Attempts.** About 75 further pauses of a gateway, and 31 of a node with a thread dump prepared, did not repeat it. A fault of the test
harness is not excluded.

**Later attempts.** The two scripts ran 35 more times, three at once on two cores, with their logs kept. Another paused random servers 1,082 times on those cores, for up to 22 s, and the cluster was healthy again within 12 s each time.
Reading the links, the relays and the replay of copies showed no state that lasts.

**The expired payments have a cause.** The gateway gave up on the paused node after 30 s, and that script resumed it after 27 s. That is [fixed](silent_copy_node_expires_pending.md), so such a stall now only holds expiry.

**One cause, reproduced and fixed.** When the shell that started a paused server ends, the kernel sends SIGHUP to the orphaned process group. A gateway of 0.7.0 then exited without a line in its log.
That gives both symptoms: a gateway that never answers, and a node that keeps its copy file. Servers now ignore SIGHUP (`sighup_ends_server`), so closing a terminal no longer stops one.

**Not the cause.** Netty's `epoll_wait` has had bugs in its timeout after a signal, but 36 event loops with timers of 0.2 ms to 2.5 s all resumed after nine pauses of up to 15 s.
On 0.7.0, 3,345 pauses of up to 20 ms, and four of 15 s during which clients gave up on the gateway, each left it answering within 1 s.

**Why it stays open.** Without the original logs, nothing shows that those servers had received SIGHUP. The case repeats random pauses on demand, and saves the logs and thread dumps.
