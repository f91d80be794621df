"""Extends fault_harness.py with disk faults that apply to selected files in a node's data
directory.
"""

import json
import mmap
import os
import subprocess
from pathlib import Path

from support.fault_harness import FaultCluster
from support.harness import wait_until

BASE_PORT = int(os.environ.get("BASE_PORT", 11500))
IS_CONTROL = os.environ.get("CONTROL") == "1"
READ, WRITE, SYNC, CREATE, RENAME, DELETE = 1, 2, 4, 8, 16, 32
DISK_LIBRARY_SOURCE = Path(__file__).with_name("consensus_disk_library.c").read_text()


class DiskFaultCluster(FaultCluster):
    """A cluster whose nodes' file operations can fail, block or be throttled."""

    java_options = (
        "-Xms128m -Xmx512m -Doffpay.warmUp.maxSeconds=0 "
        "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
    )

    def build_fault_library(self):
        path = self.directory / "faults.so"
        if not path.exists():
            subprocess.run(
                [
                    "gcc",
                    "-shared",
                    "-fPIC",
                    "-O2",
                    "-U_FORTIFY_SOURCE",
                    "-x",
                    "c",
                    "-",
                    "-o",
                    path,
                    "-ldl",
                ],
                input=DISK_LIBRARY_SOURCE,
                text=True,
                check=True,
            )
        return path

    def map_control(self, name):
        controls = self.__dict__.setdefault("controls", {})
        if name not in controls:
            with open(self.directory / f"{name}.fault", "w+b") as file:
                file.truncate(256)
                controls[name] = mmap.mmap(file.fileno(), 256)
        return controls[name]

    def start_servers(self, *names):
        for name in names:
            self.map_control(name)
            environment = dict(
                os.environ,
                LD_PRELOAD=str(self.build_fault_library()),
                FAULT_CONTROL=str(self.directory / f"{name}.fault"),
                OFFPAY_JAVA_OPTS=f"{self.java_options} {self.extra_options}",
            )
            with open(self.directory / f"{name}.log", "ab") as output:
                self.processes[name] = subprocess.Popen(
                    [
                        self.executable,
                        name.split("-")[0],
                        "--directory",
                        str(self.directory / name),
                    ],
                    env=environment,
                    cwd=self.directory,
                    stdin=subprocess.DEVNULL,
                    stdout=output,
                    stderr=output,
                )

    def read_shard_metric(self, node, name, shard=0):
        return self.read_metrics(node).get(f'offpay_shard_{name}{{shard="{shard}"}}')

    def find_leader(self, shard=0):
        return next(
            (
                node
                for node in self.nodes
                if node in self.processes and self.read_shard_metric(node, "leader", shard)
            ),
            None,
        )

    def get_raft_directory(self, node, shard=0):
        return self.get_shard_directory(node, shard) / "raft/current"

    def list_snapshots(self, node, shard=0):
        return sorted((self.get_raft_directory(node, shard) / "snapshots").glob("0*"))

    def delete_recovery_records(self, node):
        """Deletes what a reboot of the host of node deletes."""
        for path in self.recovery_directory.glob(f"{node}-group-*"):
            path.unlink()

    def create_snapshots(self, client, burst_count=1, shards=(0,)):
        """Sends burst_count bursts of deposits. After each, every running replica of shards has
        saved a snapshot.
        """
        wallets = {
            shard: client.register_wallet_on_shard(f"filler-{os.urandom(4).hex()}", shard)
            for shard in shards
        }
        for _ in range(burst_count):
            previous = {
                (node, shard): self.list_snapshots(node, shard)[-1:]
                for node in self.nodes
                if node in self.processes
                for shard in shards
            }

            def list_unsaved_shards():
                return {
                    shard
                    for (node, shard), snapshots in previous.items()  # noqa: B023
                    if self.list_snapshots(node, shard)[-1:] == snapshots
                }

            for _ in range(10):
                for shard in list_unsaved_shards():
                    send_deposits(client, wallets[shard], 60_000)
                if wait_until(lambda: not list_unsaved_shards(), 8):
                    break
            else:
                raise RuntimeError("no new snapshot after 600,000 deposits")


def send_deposits(client, wallet, deposit_count):
    """Returns whether all deposit_count deposits of amount 1 were confirmed. Long references
    fill the Raft log quickly.
    """
    statuses = []
    for _ in range(deposit_count // 5000):
        prefix = os.urandom(8).hex() + "x" * 100
        items = [
            {"wallet": wallet.wallet_id, "amount": 1, "external_reference": f"{prefix}{index}"}
            for index in range(5000)
        ]
        statuses.append(
            client.send_request(
                0,
                "POST",
                "/v1/bank/deposit-batches",
                json.dumps({"deposits": items}).encode(),
                {"Content-Type": "application/json"},
                30,
            )[0]
        )
    return set(statuses) == {200}


def sum_file_sizes(directory):
    try:
        return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
    except FileNotFoundError:
        return sum_file_sizes(directory)
