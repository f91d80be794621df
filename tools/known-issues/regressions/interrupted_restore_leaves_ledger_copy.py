"""The ledger copy of a restore or `verify` that got SIGTERM must be gone after the next run."""

from support.clients import start_with_client
from support.clusters import create_cluster, run_logged, start_command
from support.harness import BASE_PORT, IS_CONTROL, report_violations, wait_until

cluster = create_cluster("interrupted_restore_leaves_ledger_copy", node_count=1, shard_count=3)
directory = cluster.directory.parent
start_with_client(cluster).create_wallet("customer", 5_000)
cluster.run_command("backup", "create", directory / "backup", check=True)
cluster.close()
restore_arguments = [
    *("--offline-keys", cluster.directory / "offline"),
    *("--directory", directory / "restore" / "cluster"),
    *("--nodes", f"127.0.0.1:{BASE_PORT}", "--gateways", f"127.0.0.1:{BASE_PORT + 20}"),
]
violations = []
for name, arguments in (
    ("verify", ["--work-directory", directory / "verify"]),
    ("restore", restore_arguments),
):
    work_directory = directory / name
    work_directory.mkdir()
    command = ["backup", name, directory / "backup", *arguments]
    if not IS_CONTROL:
        process = start_command(cluster, *command)
        if not wait_until(lambda: list(work_directory.rglob("shards/shard-1")), 60, 0.005):  # noqa: B023
            raise RuntimeError(f"{name} created no working copy within 60 s")
        process.terminate()
        process.wait()
    run_logged(cluster, *command, check=True, max_length=100)
    violations += [f"{name} left {path.name}" for path in work_directory.rglob("offpay-replay-*")]
report_violations(violations)
