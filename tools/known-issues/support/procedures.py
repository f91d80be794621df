"""Operator procedures and observations."""

import shutil
from pathlib import Path

from support.clients import Payment, ScriptClient
from support.clusters import FaultCluster, delete_recovery_records, run_logged
from support.harness import report_violations, require_condition, wait_until


def add_node(cluster: FaultCluster, zone: str) -> None:
    """Adds and starts the next node."""
    index = len(cluster.nodes)
    name, address = f"node-{index}", f"127.0.0.1:{cluster.base_port + 2 * index}@{zone}"
    cluster.run_command("topology", "add-node", address, check=True)
    cluster.nodes.append(name)
    cluster.start_servers(name)
    require_condition(lambda: cluster.read_metrics(name), 60, f"{name} serves metrics")


def list_replicas(cluster: FaultCluster, shard: int) -> list[str]:
    node_ids = cluster.read_config()["topology"]["shards"][shard]["replicas"]
    return [f"node-{node_id}" for node_id in node_ids]


def wipe_nodes(cluster: FaultCluster, *nodes: str) -> None:
    """Deletes the data directories and recovery records of stopped nodes."""
    for node in nodes:
        shutil.rmtree(cluster.directory / node / "data")
        delete_recovery_records(cluster, node)


def wait_for_status(cluster: FaultCluster, expected_text: str) -> None:
    if not wait_until(lambda: expected_text in cluster.run_command("status").stdout, 90):
        raise RuntimeError(f"expected '{expected_text}' in the status within 90 s")


def make_export_only(cluster: FaultCluster, node: str) -> None:
    """Follows operations.md for a shard without an intact majority. Stops gateway-0."""
    command = "override-recovery", node, "--accept-data-loss"
    if run_logged(cluster, *command).returncode == 0:
        report_violations(["an override resumed a shard without an intact majority"])
    cluster.kill_servers("gateway-0")
    if run_logged(cluster, *command, "--export-only").returncode:
        report_violations(["the export-only override was refused"])


def export_backup(cluster: FaultCluster, backup_directory: Path) -> None:
    """Deletes an operator's cache that is newer than the shard if the error names it."""
    result = run_logged(cluster, "backup", "create", backup_directory)
    for name in ("key-ring.cache.json", "topology.cache.json"):
        if result.returncode and name in result.stdout:
            (cluster.directory / "operator" / name).unlink()
            shutil.rmtree(backup_directory, ignore_errors=True)
            result = run_logged(cluster, "backup", "create", backup_directory)
    if result.returncode:
        report_violations(["an export-only shard cannot be backed up"])


def count_settled(client: ScriptClient, payments: list[Payment], gateway: int = 0) -> int:
    """Reads the ledger feed, so it uploads nothing."""
    settled_ids, cursor, has_more = set(), "0", True
    while has_more:
        page = client.require_success(gateway, "GET", f"/v1/bank/feed?limit=1000&cursor={cursor}")
        settled_ids |= {item["reference"] for item in page["events"] if item["type"] == "payment"}
        cursor, has_more = page["next_cursor"], page["has_more"]
    return sum(payment.payment_id in settled_ids for payment in payments)
