"""Shared set-up for the reproductions of faults in the operator's tools."""

import atexit
import http.client
import os
import subprocess
import sys
import time

from support.harness import RUN_DIRECTORY, log_message

OFFPAY = sys.argv[1]
BASE_PORT = int(os.environ.get("BASE_PORT", 19000))
IS_CONTROL = os.environ.get("CONTROL") == "1"
os.environ["XDG_STATE_HOME"] = str(RUN_DIRECTORY / "state")


def run_logged(cluster, *arguments, check=False, timeout_seconds=180, max_length=700):
    start = time.time()
    result = cluster.run_command(*arguments, check=check, timeout_seconds=timeout_seconds)
    output = " | ".join(
        " ".join(line.split()) for line in result.stdout.splitlines() if line.strip()
    )
    log_message(
        "offpay",
        *arguments,
        f"-> exit {result.returncode} after {time.time() - start:.1f} s:",
        output[:max_length],
    )
    return result


def start_command(cluster, *arguments):
    """Starts an offpay command in the background. Its output is readable from the result's
    stdout.
    """
    environment = dict(
        os.environ, OFFPAY_CLUSTER=str(cluster.directory), OFFPAY_JAVA_OPTS="-Xms64m -Xmx512m"
    )
    process = subprocess.Popen(
        [cluster.executable, *map(str, arguments)],
        env=environment,
        text=True,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    atexit.register(process.kill)
    return process


def read_metrics(cluster, name):
    role, _, index = name.partition("-")
    port = (
        cluster.base_port + 2 * int(index) + 1
        if role == "node"
        else cluster.get_gateway_port(int(index)) + 2
    )
    token = (cluster.directory / "monitoring-tokens/metrics").read_text().strip()
    try:
        connection = http.client.HTTPConnection("127.0.0.1", port, timeout=3)
        connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + token})
        lines = connection.getresponse().read().decode().splitlines()
    except (OSError, http.client.HTTPException):
        return None
    return {
        line.rsplit(" ", 1)[0]: float(line.rsplit(" ", 1)[1])
        for line in lines
        if line.startswith("offpay")
    }


def stop_servers(cluster, *names):
    for name in names:
        cluster.processes[name].terminate()
    for name in names:
        cluster.processes.pop(name).wait()
