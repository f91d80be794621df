"""The copy of a pending payment is damaged on its node before the follower saves it. Either
`backup verify` must fail, or the restored cluster must settle the payment.

CONTROL=1 damages nothing.
"""

import signal
from pathlib import Path

from support.clients import ScriptClient, get_balance, start_with_client
from support.clusters import FaultCluster, create_cluster, run_logged, start_command
from support.harness import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    report_violations,
    require_condition,
    wait_until,
)


def list_copies() -> list[Path]:
    return [
        path
        for path in (backup_directory / "packet-copies").glob("[!.]*")
        if path.stat().st_size > 300
    ]


cluster = create_cluster("verify_accepts_copy_damaged_on_node", node_count=3)
backup_directory = cluster.directory.parent / "backup"
client = start_with_client(cluster)
payer, seller = client.create_wallet("payer", 1_000), client.create_wallet("seller")
payment = client.create_payment(payer, client.load_allowance(payer, 1_000), 0, seller, 100)
follower = start_command(
    cluster,
    "backup",
    "follow",
    backup_directory,
    "--monitoring-address",
    f"127.0.0.1:{BASE_PORT + 39}",
)
require_condition(lambda: list(backup_directory.rglob("backup.json")), 90, "the first base")
wait_until(lambda: False, 3)
follower.send_signal(signal.SIGSTOP)
cluster.kill_servers("node-1", "node-2")
require_condition(
    lambda: client.upload_payments(0, [payment]) == ["pending"], 30, "a pending answer"
)
for path in (cluster.directory / "node-0/data/packet-copies").iterdir() if not IS_CONTROL else []:
    path.write_bytes(
        bytes(byte ^ (index % 200 == 150) for index, byte in enumerate(path.read_bytes()))
    )
follower.send_signal(signal.SIGCONT)
require_condition(list_copies, 30, "a saved copy")
follower.kill()
cluster.close()
exit_code = run_logged(cluster, "backup", "verify", backup_directory).returncode
if exit_code and not IS_CONTROL:
    report_violations([])
arguments = [backup_directory, "--offline-keys", cluster.directory / "offline"]
cluster = FaultCluster(
    OFFPAY, cluster.directory.parent / "new", BASE_PORT + 40, 1, 1, restore_arguments=arguments
)
cluster.start_cluster()
client = ScriptClient(cluster)
is_settled = wait_until(lambda: get_balance(client, seller) == 100, 35)
report_violations(
    [f"verify exited with {exit_code}, and the pending payment is lost"] * (not is_settled)
)
