"""Settings and functions that the backup, restore and recovery override reproductions share."""

import os

from support.fault_harness import OFFPAY, FaultCluster, TicketClient

BASE_PORT = int(os.environ.get("BASE_PORT", 17500))
IS_CONTROL = os.environ.get("CONTROL") == "1"


def start_new_cluster(directory, **layout):
    """Returns a running cluster in directory / "old" on ports BASE_PORT to BASE_PORT + 39, and
    its client.
    """
    cluster = FaultCluster(
        OFFPAY, directory / "old", BASE_PORT, **dict({"gateway_count": 1}, **layout)
    )
    cluster.start_cluster()
    return cluster, TicketClient(cluster, directory / "history.jsonl")


def get_balance(client, wallet):
    return client.read_funds(wallet)["balance"]


def delete_recovery_records(cluster, node):
    """Deletes the tmpfs records of node, as a reboot or a new host does."""
    for path in cluster.recovery_directory.glob(f"{node}-group-*"):
        path.unlink()


def restore_cluster(old_cluster, backup_directory, *arguments, name="new"):
    """Stops old_cluster, and returns a running cluster of the same size, restored from
    backup_directory on the next 40 ports.
    """
    old_cluster.destroy_cluster()
    cluster = FaultCluster(
        OFFPAY,
        old_cluster.directory.parent / name,
        old_cluster.base_port + 40,
        len(old_cluster.nodes),
        len(old_cluster.gateways),
        restore_arguments=[
            backup_directory,
            "--offline-keys",
            old_cluster.directory / "offline",
            *arguments,
        ],
    )
    cluster.start_cluster()
    return cluster
