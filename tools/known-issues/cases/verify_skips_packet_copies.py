"""`backup verify` and `backup restore` report nothing about a damaged copy of a pending payment,
and the restored cluster never settles it.

CONTROL=1 flips no bit."""

import os
import time

from support.command_support import (
    BASE_PORT,
    IS_CONTROL,
    create_cluster,
    get_balance,
    require_condition,
    start_with_client,
)
from support.fault_harness import OFFPAY, FaultCluster, TicketClient
from support.harness import report_violations, wait_until
from support.operations_support import run_logged, start_command


def list_copies():
    return [
        path
        for path in (backup_directory / "packet-copies").glob("[!.]*")
        if path.stat().st_size > 300
    ]


cluster = create_cluster("verify_skips_packet_copies", node_count=3)
backup_directory = cluster.directory.parent / "backup"
client = start_with_client(cluster)
payer, seller = client.register_wallet("payer", 1_000), client.register_wallet("seller")
payment = client.create_payment(payer, client.issue_allowance(payer, 1_000), 0, seller, 100)
follower = start_command(
    cluster,
    "backup",
    "follow",
    backup_directory,
    "--monitoring-address",
    f"127.0.0.1:{BASE_PORT + 39}",
)
require_condition(lambda: list(backup_directory.rglob("backup.json")), 90, "the first base")
time.sleep(3)
cluster.kill_servers("node-1", "node-2")
require_condition(
    lambda: client.upload_payments(0, [payment]) == ["pending"], 30, "a pending answer"
)
require_condition(list_copies, 30, "a saved copy")
follower.kill()
cluster.destroy_cluster()
for path in [] if IS_CONTROL else list_copies():
    content = bytearray(path.read_bytes())
    content[-50] ^= 1
    path.write_bytes(content)
exit_code = run_logged(cluster, "backup", "verify", backup_directory).returncode
if exit_code and not IS_CONTROL:
    report_violations([])
arguments = [backup_directory, "--offline-keys", cluster.directory / "offline"]
cluster = FaultCluster(
    OFFPAY, cluster.directory.parent / "new", BASE_PORT + 40, 1, 1, restore_arguments=arguments
)
cluster.start_cluster()
client = TicketClient(cluster, os.devnull)
is_settled = wait_until(lambda: get_balance(client, seller) == 100, 35)
report_violations(
    [f"verify exited with {exit_code}, and the pending payment is lost"] * (not is_settled)
)
