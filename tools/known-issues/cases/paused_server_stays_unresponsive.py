"""A server stays unresponsive after a long pause. This has been seen, but never by this case.

It pauses random servers for DURATION_SECONDS (default 900), and is meant for a busy machine.
"""

import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from support.clients import poll_verdict, start_scenario
from support.clusters import FaultCluster
from support.harness import log_message, report_violations, wait_until

cluster, client, create_payments = start_scenario("paused_server", 3, FaultCluster)


def pause_server(name: str) -> None:
    time.sleep(2 * random.random())
    cluster.send_signal(name, signal.SIGSTOP)
    time.sleep(random.choice([0.1, 1, 3, 9, 11, 16, 22]))
    cluster.send_signal(name, signal.SIGCONT)


end_time = time.time() + int(os.environ.get("DURATION_SECONDS", "900"))
while time.time() < end_time:
    payments = create_payments()
    with ThreadPoolExecutor(len(cluster.processes)) as executor:
        executor.map(pause_server, random.sample(list(cluster.processes), random.randint(2, 5)))
        for gateway in range(2):
            client.upload_payments(gateway, payments[2:])
    if not (
        all(poll_verdict(client, payments[index], 30, index)[0] == "settled" for index in range(2))
        and wait_until(lambda: not list(cluster.directory.glob("*/data/packet-copies/*")), 30)
        and cluster.run_command("status", "--wait", 30).returncode == 0
    ):
        for name, process in cluster.processes.items():
            threads = subprocess.run(["jstack", str(process.pid)], capture_output=True, text=True)
            log_message(name, (cluster.directory / f"{name}.log").read_text(), threads.stdout)
        report_violations(["the cluster did not recover within 30 s of the last SIGCONT"])
report_violations([])
