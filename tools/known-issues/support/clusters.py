"""Clusters of any layout, with faults of disks, clocks and links."""

import atexit
import json
import os
import re
import resource
import signal
import struct
import subprocess
import time
import uuid
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from cluster import ServerProcesses
from proxies import Link, Mode, Proxies
from support.harness import BASE_PORT, OFFPAY, create_run_directory, log_message

COMMAND_TIMEOUT_S = 180
SPOOL_HEALTHY, SPOOL_READ_ONLY, SPOOL_BAD_SECTOR, SPOOL_FULL = range(4)
CORES = sorted(os.sched_getaffinity(0))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


class FaultCluster(ServerProcesses):
    """Uses 40 ports from base_port. Its servers run with fault_library.c.

    With gateway_core_count, the gateways get that many cores, and the nodes the others and C2.
    """

    enable_c2 = False
    extra_options = ""
    gateway_options = ""
    gateway_core_count = 0

    def __init__(
        self,
        executable: str,
        directory: Path,
        base_port: int,
        node_count: int = 3,
        gateway_count: int = 2,
        shard_count: int = 3,
        restore_arguments: Sequence[object] = (),
    ) -> None:
        super().__init__(Path(executable).resolve().parent.parent, directory, "127.0.0.1")
        self.base_port = base_port
        self.nodes = [f"node-{index}" for index in range(node_count)]
        self.gateways = [f"gateway-{index}" for index in range(gateway_count)]
        options = [
            f"--nodes={self.host}:{base_port + 2 * index}@zone{index % 3}"
            for index in range(node_count)
        ] + [
            f"--gateways={self.host}:{self.get_gateway_port(index)}"
            for index in range(gateway_count)
        ]
        command = ["init", "--shards", shard_count]
        if restore_arguments:
            command = ["backup", "restore", *restore_arguments]
        self.run_command(*command, "--directory", directory, *options, check=True)
        atexit.register(self.close)

    @property
    def executable(self) -> str:
        return str(self.distribution / "bin/offpay")

    @executable.setter
    def executable(self, path: str) -> None:
        self.distribution = Path(path).resolve().parent.parent

    def read_config(self) -> Any:
        return json.loads((self.directory / "cluster.json").read_text())

    def get_gateway_port(self, index: int) -> int:
        return self.base_port + 20 + 3 * index

    def get_monitoring_port(self, server: str) -> int:
        index = int(server.split("-")[1])
        is_node = server.startswith("node")
        return self.base_port + 2 * index + 1 if is_node else self.get_gateway_port(index) + 2

    def run_command(
        self, *arguments: object, check: bool = False, timeout_seconds: float = COMMAND_TIMEOUT_S
    ) -> subprocess.CompletedProcess[str]:
        """The result's stdout also has the error output. A timeout gives returncode 124."""
        try:
            result = self.try_command(*arguments, timeout_s=timeout_seconds)
            result.stdout += result.stderr
        except subprocess.TimeoutExpired as error:
            result = subprocess.CompletedProcess(error.cmd, 124, str(error))
        if check and result.returncode:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}")
        return result

    def set_fault(
        self,
        name: str,
        fsync_delay_millis: int = 0,
        clock_offset_seconds: int = 0,
        spool_fault: int = SPOOL_HEALTHY,
        file_sequence: int = 0,
    ) -> None:
        """The server maps the file, so it must not be truncated."""
        descriptor = os.open(self.directory / f"{name}.fault", os.O_WRONLY | os.O_CREAT)
        values = fsync_delay_millis, clock_offset_seconds, spool_fault, file_sequence
        os.write(descriptor, struct.pack("4q", *values))
        os.close(descriptor)

    def start_servers(self, *names: str) -> None:
        library = self.directory / "faults.so"
        if not library.exists():
            source = Path(__file__).with_name("fault_library.c")
            command = ["gcc", "-shared", "-fPIC", "-O2", str(source), "-o", str(library), "-ldl"]
            subprocess.run(command, check=True)
        for name in names:
            control_file = self.directory / f"{name}.fault"
            if not control_file.exists():
                self.set_fault(name)
            role, core_count = name.split("-")[0], self.gateway_core_count
            if core_count:
                os.sched_setaffinity(
                    0, CORES[:core_count] if role == "gateway" else CORES[core_count:]
                )
            self.start_process(
                name,
                *(role, "--directory", self.directory / name),
                java_option=self._format_java_options(role),
                extra_environment={"LD_PRELOAD": str(library), "FAULT_CONTROL": str(control_file)},
            )
            os.sched_setaffinity(0, CORES[core_count:])

    def _format_java_options(self, role: str) -> str:
        options = ["-XX:TieredStopAtLevel=1", self.extra_options]
        if role == "gateway":
            options += [self.gateway_options] + ["-XX:TieredStopAtLevel=4"] * self.enable_c2
            if self.gateway_core_count:
                options.append(f"-XX:ActiveProcessorCount={self.gateway_core_count}")
        elif self.gateway_core_count:
            options.append("-XX:TieredStopAtLevel=4 -XX:ActiveProcessorCount=4 -Xmx1500m")
        return " ".join(options)

    def start_cluster(self) -> None:
        self.start_servers(*(s for s in self.nodes + self.gateways if s not in self.processes))
        self.run_command("status", "--wait", 120, check=True)

    def send_signal(self, name: str, signal_number: int) -> None:
        self.processes[name].send_signal(signal_number)

    def stop_servers(self, *names: str, signal_number: int = signal.SIGTERM) -> None:
        self.stop_processes(list(names), signal_number)
        for name in names:
            del self.processes[name]

    def kill_servers(self, *names: str) -> None:
        self.stop_servers(*names, signal_number=signal.SIGKILL)

    def read_metrics(self, name: str) -> dict[str, float]:
        """Returns nothing if the server does not answer."""
        lines = (self.fetch_monitoring_page(name, "/metrics") or "").splitlines()
        series = (line.rsplit(" ", 1) for line in lines if line.startswith("offpay"))
        return {key: float(value) for key, value in series}

    def select_metrics(self, name: str, pattern: str) -> dict[str, float]:
        metrics = self.read_metrics(name).items()
        return {key: value for key, value in metrics if re.search(pattern, key) and value}


class ProxiedCluster(FaultCluster):
    """Routes each server's connections to nodes through a proxy. Uses 100 ports."""

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.servers = self.nodes + self.gateways
        links: list[Link] = []
        for client_index, name in enumerate(self.servers):
            for node_index in range(len(self.nodes)):
                if node_index != client_index:
                    ports = self.base_port + 40 + len(links), self.base_port + 2 * node_index
                    links.append(Link(client_index, node_index, *ports, name in self.gateways))
        self.route_links(self.servers, links)
        # A spawned process would run the script again.
        self.proxies = Proxies(self.host, links, len(self.servers), start_method="fork")
        atexit.register(self.proxies.close)


def set_link_mode(cluster: ProxiedCluster, name: str, mode: Mode) -> None:
    cluster.proxies.set_mode(cluster.servers.index(name), mode)


def create_cluster(name: str, **layout: Any) -> FaultCluster:
    """Returns a cluster that is not started."""
    layout = {"gateway_count": 1, "shard_count": 1} | layout
    cluster = FaultCluster(OFFPAY, create_run_directory(name) / "cluster", BASE_PORT, **layout)
    cluster.extra_options = "-Xms128m"
    return cluster


def start_new_cluster(name: str, shard_count: int = 3, **layout: Any) -> tuple[Path, FaultCluster]:
    """Also returns the run directory."""
    cluster = create_cluster(name, shard_count=shard_count, **layout)
    cluster.start_cluster()
    return cluster.directory.parent, cluster


def restore_cluster(
    old_cluster: FaultCluster, backup_directory: Path, *arguments: object, name: str = "new"
) -> FaultCluster:
    """Stops old_cluster, and starts the restored one on the next 40 ports."""
    old_cluster.close()
    keys_option = f"--offline-keys={old_cluster.directory / 'offline'}"
    cluster = FaultCluster(
        OFFPAY,
        old_cluster.directory.parent / name,
        old_cluster.base_port + 40,
        gateway_count=len(old_cluster.gateways),
        restore_arguments=[backup_directory, keys_option, *arguments],
    )
    cluster.start_cluster()
    return cluster


def run_logged(
    cluster: FaultCluster, *arguments: object, max_length: int = 700, **options: Any
) -> subprocess.CompletedProcess[str]:
    start = time.time()
    result = cluster.run_command(*arguments, **options)
    output = " | ".join(" ".join(line.split()) for line in result.stdout.splitlines() if line)
    summary = f"-> exit {result.returncode} after {time.time() - start:.1f} s:"
    log_message("offpay", *arguments, summary, output[:max_length])
    return result


def start_command(cluster: FaultCluster, *arguments: object) -> subprocess.Popen[str]:
    """The command's output is readable from the result's stdout."""
    process = subprocess.Popen(
        [cluster.executable, *map(str, arguments)],
        env=cluster.environment,
        text=True,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
    atexit.register(process.kill)
    return process


def log_problems(cluster: FaultCluster) -> int:
    """Logs `offpay status`, and returns its exit code."""
    return run_logged(cluster, "status", max_length=2_000).returncode


def find_leader(cluster: FaultCluster, shard: int = 0) -> str | None:
    series = f'offpay_shard_leader{{shard="{shard}"}}'
    running = (node for node in cluster.nodes if node in cluster.processes)
    return next((node for node in running if cluster.read_metrics(node).get(series)), None)


def assign_boot_id(cluster: FaultCluster, name: str) -> None:
    (cluster.directory / f"{name}.fault.boot").write_text(f"{uuid.uuid4()}\n")


def delete_recovery_records(cluster: FaultCluster, node: str) -> None:
    """A reboot empties /dev/shm."""
    for path in cluster.get_recovery_directory().glob(f"{node}-group-*"):
        path.unlink()
