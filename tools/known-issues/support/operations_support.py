"""Shared set-up for the reproductions of faults in the operator's tools."""

import atexit
import contextlib
import http.client
import json
import os
import socket
import subprocess
import sys
import threading
import time

from support.harness import RUN_DIRECTORY, log_message, wait_until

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


def add_node(cluster, zone):
    """Adds and starts the next node, and returns its name."""
    index = len(cluster.nodes)
    cluster.run_command(
        "topology", "add-node", f"127.0.0.1:{cluster.base_port + 2 * index}@{zone}", check=True
    )
    cluster.nodes.append(f"node-{index}")
    cluster.start_servers(f"node-{index}")
    if not wait_until(lambda: read_metrics(cluster, f"node-{index}"), 60):
        raise RuntimeError(f"node-{index} did not start within 60 s")
    return f"node-{index}"


def stop_servers(cluster, *names):
    for name in names:
        cluster.processes[name].terminate()
    for name in names:
        cluster.processes.pop(name).wait()


def set_peer_addresses(cluster, name, ports_by_node_id):
    path = cluster.directory / name / f"{name.split('-')[0]}.json"
    config = json.loads(path.read_text())
    config["peer_addresses"] = {
        str(node_id): f"127.0.0.1:{port}" for node_id, port in ports_by_node_id.items()
    }
    path.write_text(json.dumps(config))


class TcpProxy:
    """Forwards listen_port to target_port on loopback. While it is blocked, it closes every
    connection.
    """

    def __init__(self, listen_port, target_port):
        self.target_port, self.is_blocked, self.sockets = target_port, False, set()
        self.listener = socket.create_server(("127.0.0.1", listen_port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            source, _ = self.listener.accept()
            try:
                if self.is_blocked:
                    raise OSError("blocked")
                target = socket.create_connection(("127.0.0.1", self.target_port))
            except OSError:
                source.close()
                continue
            for pair in ((source, target), (target, source)):
                pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.sockets.add(pair[0])
                threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()

    def copy_bytes(self, source, target):
        try:
            while data := source.recv(65536):
                target.sendall(data)
        except OSError:
            pass
        self.shut_down_sockets([source, target])
        self.sockets.discard(source)
        source.close()

    def shut_down_sockets(self, sockets):
        for connection in sockets:
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)
