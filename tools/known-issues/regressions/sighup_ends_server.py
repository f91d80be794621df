"""The kernel sends SIGHUP and SIGCONT to a paused server whose shell ends. It must continue."""

import signal
import time

from support.clusters import start_new_cluster
from support.harness import report_violations

# Servers would inherit an ignored SIGHUP, as under nohup.
signal.signal(signal.SIGHUP, signal.SIG_DFL)
_, cluster = start_new_cluster("sighup_ends_server", shard_count=1, node_count=1)
for name in cluster.processes:
    for signal_number in (signal.SIGSTOP, signal.SIGHUP, signal.SIGCONT):
        cluster.send_signal(name, signal_number)
time.sleep(3)
is_healthy = cluster.run_command("status", "--wait", 30).returncode == 0
report_violations([] if is_healthy else ["the servers do not answer after SIGHUP"])
