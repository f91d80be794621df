"""The first host boots from an image of the time when it was the only node, and
`offpay status` on that host starts the old ledger.

The host runs node-0 and gateway-0, and holds the directory that `init` wrote. The two other
nodes are paused until the second payment has an answer, as if their hosts booted later.
CONTROL=1 runs `status` with the current cluster.json instead of the image's.
"""

import shutil
import signal

from support.harness import (
    Client,
    Cluster,
    create_run_directory,
    log_message,
    poll_verdict,
    report_violations,
)
from support.operations_support import (
    BASE_PORT,
    IS_CONTROL,
    OFFPAY,
    add_node,
    run_logged,
    stop_servers,
)

FIRST_HOST_SERVERS = ("node-0", "gateway-0")
directory = create_run_directory("status_confirms_old_image")
cluster = Cluster(OFFPAY, directory / "cluster", BASE_PORT, node_count=1, shard_count=1)
cluster.start_cluster()
client = Client(cluster, directory / "history.jsonl")
payer, payee = client.register_wallet("payer", 100), client.register_wallet("payee")
allowance = client.issue_allowance(payer, 100)
stop_servers(cluster, *FIRST_HOST_SERVERS)
shutil.copytree(
    cluster.directory, directory / "image", ignore=shutil.ignore_patterns("gateway-1", "offline")
)
cluster.start_cluster()
for index in (1, 2):
    add_node(cluster, f"zone{index}")
cluster.run_command("topology", "rebalance", check=True)
first_payment = client.create_payment(payer, allowance, 0, payee, 100)
client.settle_payments(1, [first_payment])

stop_servers(cluster, *FIRST_HOST_SERVERS)
for path in cluster.recovery_directory.glob("node-0-group-*"):
    path.unlink()
for name in FIRST_HOST_SERVERS:
    shutil.rmtree(cluster.directory / name / "data")
    shutil.copytree(directory / "image" / name / "data", cluster.directory / name / "data")
for node in cluster.nodes[1:]:
    cluster.send_signal(node, signal.SIGSTOP)
cluster.start_servers(*FIRST_HOST_SERVERS)
run_logged(
    cluster,
    "status",
    "--wait",
    30,
    "--cluster",
    cluster.directory if IS_CONTROL else directory / "image",
    max_length=1500,
)
client.close_connections()
outcome = poll_verdict(
    client, client.create_payment(payer, allowance, 0, payee, 100), 15, gateway=0
)[0]
log_message("outcome of a second payment with the same serial at gateway-0:", outcome)
for node in cluster.nodes[1:]:
    cluster.send_signal(node, signal.SIGCONT)
run_logged(cluster, "status", "--wait", 20, max_length=1500)
log_message(
    "outcome of a copy of the first payment at gateway-0:",
    poll_verdict(client, first_payment, 5, gateway=0)[0],
)
run_logged(cluster, "audit", "--full", timeout_seconds=30)
report_violations(
    ["an allowance of 100 has two receipts of 100 for one serial"] if outcome == "settled" else []
)
