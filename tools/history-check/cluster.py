"""Runs a cluster as child processes, through the documented commands only."""

import contextlib
import getpass
import http.client
import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from pathlib import Path

from proxies import Link, Mode, Proxies

NODES = ("node-0", "node-1", "node-2")
GATEWAYS = ("gateway-0", "gateway-1", "gateway-2")
SERVERS = NODES + GATEWAYS
FOLLOWER = "follower"
JAVA_OPTIONS = "-Xms384m -Xmx768m -XX:ActiveProcessorCount=2 -Doffpay.warmUp.maxSeconds=0"
BASE_PORT = int(os.environ.get("BASE_PORT", "7400"))
COMMAND_TIMEOUT_S = 300
GATEWAY_ISOLATION_PROBLEM = "it gets no answer from any shard"
FAKETIME_PATTERN = "*/faketime/libfaketimeMT.so.1"


def wait_until(
    predicate: Callable[[], object],
    description: str,
    timeout_s: float = 180,
    interval_s: float = 0.25,
) -> None:
    deadline = time.monotonic() + timeout_s
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"expected within {timeout_s} s: {description}")
        time.sleep(interval_s)


def get_port(server: str) -> int:
    """Returns the first of the server's ports."""
    names = (*SERVERS, FOLLOWER)
    is_added_node = server not in names
    index = len(names) + int(server.split("-")[1]) if is_added_node else names.index(server)
    return BASE_PORT + 10 * index


def get_monitoring_port(server: str) -> int:
    return get_port(server) + (2 if server in GATEWAYS else 1)


class ServerProcesses:
    """Runs the commands and servers of one cluster directory, whatever its layout.

    Commands and newly started servers use the current value of distribution.
    """

    def __init__(self, distribution: Path, directory: Path, host: str) -> None:
        self.distribution = distribution
        self.directory = directory
        self.host = host
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.environment = {
            **os.environ,
            "OFFPAY_CLUSTER": str(directory),
            "OFFPAY_JAVA_OPTS": JAVA_OPTIONS,
            "XDG_STATE_HOME": str(directory.parent / "state"),
        }

    def try_command(
        self, *arguments: object, timeout_s: float = COMMAND_TIMEOUT_S
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            [str(self.distribution / "bin/offpay"), *map(str, arguments)],
            env=self.environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        with (self.directory.parent / "commands.log").open("a") as log:
            log.write(f"{time.strftime('%X')} {format_result(result)}\n")
        return result

    def start_process(
        self,
        name: str,
        *arguments: object,
        java_option: str = "",
        extra_environment: dict[str, str] | None = None,
    ) -> None:
        environment = {**self.environment, "OFFPAY_JAVA_OPTS": f"{JAVA_OPTIONS} {java_option}"}
        environment |= extra_environment or {}
        environment |= self._create_fault_environment(name)
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [str(self.distribution / "bin/offpay"), *map(str, arguments)],
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def stop_process(self, name: str, signal_number: int) -> None:
        self.stop_processes([name], signal_number)

    def stop_processes(self, names: list[str], signal_number: int) -> None:
        for name in names:
            process = self.processes[name]
            if process.poll() is not None:
                raise RuntimeError(f"{name} had exited by itself with status {process.returncode}")
            process.send_signal(signal_number)
        for name in names:
            wait_for_exit(self.processes[name])

    def _create_fault_environment(self, name: str) -> dict[str, str]:
        return {}

    def route_links(self, servers: Sequence[str], links: list[Link]) -> None:
        """Makes each server reach the nodes through the proxies of its links."""
        for index, server in enumerate(servers):
            config_file = self.directory / server / f"{server.split('-')[0]}.json"
            config = json.loads(config_file.read_text())
            config["peer_addresses"] = {
                link.node_index: f"{self.host}:{link.proxy_port}"
                for link in links
                if link.client_index == index
            }
            config_file.write_text(json.dumps(config))

    def get_monitoring_port(self, server: str) -> int:
        return get_monitoring_port(server)

    def fetch_monitoring_page(self, server: str, path: str) -> str | None:
        """Returns None unless the server answers with status 200."""
        response = self._request_monitoring_page(server, path)
        return response[1] if response and response[0] == http.HTTPStatus.OK else None

    def _request_monitoring_page(self, server: str, path: str) -> tuple[int, str] | None:
        """Returns the status and the body, or None if the server does not answer."""
        token = (self.directory / "monitoring-tokens/metrics").read_text().strip()
        connection = http.client.HTTPConnection(
            self.host, self.get_monitoring_port(server), timeout=2
        )
        with (
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            return response.status, response.read().decode()
        return None

    def get_recovery_directory(self) -> Path:
        cluster_id = json.loads((self.directory / "cluster.json").read_text())["cluster_id"]
        return Path(f"/dev/shm/offpay-{getpass.getuser()}/{cluster_id}")

    def close(self) -> None:
        for process in self.processes.values():
            process.kill()
            wait_for_exit(process)
        with contextlib.suppress(FileNotFoundError):
            shutil.rmtree(self.get_recovery_directory())


class Cluster(ServerProcesses):
    """Three nodes and three gateways, whose links pass through proxies.

    set_sync_delay and set_clock_offset need has_fault_hooks.
    """

    def __init__(self, distribution: Path, directory: Path, has_fault_hooks: bool = False) -> None:
        # With its own loopback address, no other cluster takes the port of a stopped server.
        host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        super().__init__(distribution, directory, host)
        self._has_fault_hooks = has_fault_hooks
        self._links = [
            Link(
                client_index,
                node_index,
                proxy_port=get_port(client) + 5 + node_index,
                node_port=get_port(node),
                is_from_gateway=client in GATEWAYS,
            )
            for client_index, client in enumerate(SERVERS)
            for node_index, node in enumerate(NODES)
            if client != node
        ]
        self._proxies = Proxies(self.host, self._links, len(SERVERS))

    def create_servers(self, *command: object) -> None:
        self.write_directories(*command)
        self.start_servers()

    def write_directories(self, *command: object, bank_gateways: Collection[str] = ()) -> str:
        """Runs command, `init` or `backup restore`, and returns its output.

        With bank_gateways, the other gateways serve only phones.
        """
        options = [f"--nodes={self.host}:{get_port(node)}@zone-{node}" for node in NODES] + [
            f"--{'bank-' if name in bank_gateways else ''}gateways={self.host}:{get_port(name)}"
            for name in GATEWAYS
        ]
        output = self.run_command(*command, "--directory", self.directory, *options)
        self.route_links(SERVERS, self._links)
        return output

    def start_servers(self) -> None:
        for server in SERVERS:
            self.start_server(server)
        self.wait_until_healthy()

    def restore_backup(
        self, backup_directory: Path, source: "Cluster", bank_gateways: Collection[str] = ()
    ) -> str:
        """Returns the feed cursor of the last event that the backup has."""
        keys_option = f"--offline-keys={source.directory / 'offline'}"
        command = "backup", "restore", backup_directory, keys_option
        output = self.write_directories(*command, bank_gateways=bank_gateways)
        self.start_servers()
        return str(re.findall(r"cursor ([\d-]+)", output)[0])

    def wait_until_healthy(self) -> None:
        self.run_command("status", "--wait", 180)

    def run_command(self, *arguments: object) -> str:
        result = self.try_command(*arguments)
        if result.returncode:
            raise RuntimeError(format_result(result))
        return result.stdout

    def start_server(self, server: str) -> None:
        option = self._create_agent_option(server) if self._has_fault_hooks else ""
        role = server.split("-")[0]
        self.start_process(server, role, "--directory", self.directory / server, java_option=option)

    def _create_agent_option(self, server: str) -> str:
        """The distribution is either an installed release or a source checkout."""
        agent = next(
            jar
            for home in (self.distribution, self.distribution / "ops/cli/target/offpay")
            for jar in home.glob("lib/offpay-local-cluster-*.jar")
        )
        return f"-javaagent:{agent}={self._get_sync_delay_file(server)}"

    def set_sync_delay(self, server: str, delay_ms: int) -> None:
        """SlowDiskAgent reads the delay from the length of its control file."""
        self._get_sync_delay_file(server).write_bytes(bytes(delay_ms))

    def _get_sync_delay_file(self, server: str) -> Path:
        return self.directory / server / "fsync-delay"

    def set_clock_offset(self, name: str, offset_s: int) -> None:
        """Steps the process's wall clock within a second. The offset outlasts a restart."""
        temporary_file = self.directory / f"{name}.clock.tmp"
        temporary_file.write_text(f"{offset_s:+}\n")
        temporary_file.replace(self.directory / f"{name}.clock")

    def _create_fault_environment(self, name: str) -> dict[str, str]:
        if not self._has_fault_hooks:
            return {}
        if not (library := next(Path("/usr/lib").glob(FAKETIME_PATTERN), None)):
            raise RuntimeError(f"/usr/lib has no {FAKETIME_PATTERN}: install libfaketime")
        if not (clock_file := self.directory / f"{name}.clock").exists():
            self.set_clock_offset(name, 0)
        return {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(clock_file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
            "NO_FAKE_STAT": "1",
        }

    @contextlib.contextmanager
    def pause_server(self, server: str) -> Iterator[None]:
        process = self.processes[server]
        process.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, process.pid, os.WSTOPPED)
        yield
        process.send_signal(signal.SIGCONT)

    def set_network_mode(self, server: str, mode: Mode) -> None:
        self._proxies.set_mode(SERVERS.index(server), mode)

    def set_cut(self, sender: str, receiver: str, is_cut: bool) -> None:
        self._proxies.set_cut(SERVERS.index(sender), SERVERS.index(receiver), is_cut)

    def set_isolated(self, server: str, is_isolated: bool) -> None:
        self.set_network_mode(server, Mode.STALL if is_isolated else Mode.FORWARD)

    def discard_stalled_traffic(self, server: str) -> None:
        """Reconnects a stopped server without delivering what it sent while it was isolated."""
        self.set_network_mode(server, Mode.DISCARD)
        time.sleep(1)
        self.set_isolated(server, False)

    def is_ready(self, server: str) -> bool:
        """Ends a crash's exemptions, so a gateway that serves but reaches no shard is ready."""
        response = self._request_monitoring_page(server, "/ready")
        return response is not None and (
            response[0] == http.HTTPStatus.OK or response[1].strip() == GATEWAY_ISOLATION_PROBLEM
        )

    def wait_until_ready(self, server: str) -> None:
        wait_until(lambda: self.is_ready(server), f"{server} is ready")

    def close(self) -> None:
        super().close()
        self._proxies.close()


def wait_for_exit(process: subprocess.Popen[bytes]) -> None:
    """Also deletes the shared memory that libfaketime leaves behind in a killed process."""
    process.wait(COMMAND_TIMEOUT_S)
    for name in ("faketime_shm", "sem.faketime_sem"):
        Path(f"/dev/shm/{name}_{process.pid}").unlink(missing_ok=True)


def format_result(result: subprocess.CompletedProcess[str]) -> str:
    command = " ".join(result.args)
    return f"{command} exited with {result.returncode}\n{result.stdout}{result.stderr}"
