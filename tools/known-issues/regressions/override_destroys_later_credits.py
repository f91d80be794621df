"""A shard that has lost transfers must give no receipt, and its export must not restore."""

import time

from client import Wallet
from protocol import OUTCOMES
from support.clients import Payment, ScriptClient, get_balance, poll_verdict, start_with_client
from support.clusters import create_cluster, restore_cluster, run_logged
from support.harness import IS_CONTROL, report_violations
from support.procedures import (
    export_backup,
    list_replicas,
    make_export_only,
    wait_for_status,
    wipe_nodes,
)

cluster = create_cluster("override_destroys_later_credits", node_count=6, shard_count=2)
directory, client = cluster.directory.parent, start_with_client(cluster)
lost_node, emptied_node, lagging_node = list_replicas(cluster, 1)
payers = [client.create_wallet_on_shard(f"payer{shard}", shard, 100_000) for shard in range(2)]
early_sellers = [client.create_wallet_on_shard(f"early{shard}", shard) for shard in range(2)]
late_sellers = [client.create_wallet_on_shard(f"late{shard}", shard) for shard in range(2)]
allowances = [client.load_allowance(payer, 100_000) for payer in payers]


def settle_cross_shard_payments(serial_offsets: range, sellers: list[Wallet]) -> list[Payment]:
    """Settles 100 in each direction for each serial offset, in a transfer batch of its own."""
    payments = []
    for offset in serial_offsets:
        pair = [
            client.create_ticket_payment(
                payers[shard], allowances[shard], offset, sellers[1 - shard], 100
            )
            for shard in range(2)
        ]
        client.settle_payments(0, pair)
        payments += pair
        time.sleep(1.6)
    return payments


settle_cross_shard_payments(range(2), early_sellers)
if not IS_CONTROL:
    cluster.kill_servers(lagging_node)
early_payments = settle_cross_shard_payments(range(2, 10), early_sellers)
cluster.kill_servers(lost_node, emptied_node)
wipe_nodes(cluster, emptied_node)
cluster.start_servers(emptied_node, *([] if IS_CONTROL else [lagging_node]))
expected_wait = f"waits for an answer from nodes [{lost_node[5:]}]"
wait_for_status(cluster, expected_wait)


violations = []
make_export_only(cluster, emptied_node)
export_backup(cluster, directory / "backup")
verification = run_logged(cluster, "backup", "verify", directory / "backup")
if verification.returncode:
    if "has applied 2 transfer batches of shard 0" not in verification.stdout:
        violations.append("backup verify fails for another reason than the lost transfers")
    if IS_CONTROL:
        violations.append("the export of a current survivor cannot be restored")
    cluster.start_servers("gateway-0")
    outcome = poll_verdict(
        client, client.create_ticket_payment(payers[1], allowances[1], 10, late_sellers[0], 100), 25
    )[0]
    if outcome in OUTCOMES.values():
        violations.append(f"the export-only shard decided a payment: {outcome}")
    if run_logged(cluster, "status").returncode == 0:
        violations.append("status is healthy with an export-only shard")
else:
    cluster = restore_cluster(cluster, directory / "backup")
    client = ScriptClient(cluster)
    settle_cross_shard_payments(range(10, 15), late_sellers)
    client.settle_payments(0, early_payments)
    for seller, amount in [(seller, 500) for seller in late_sellers] + [
        (seller, 1000) for seller in early_sellers
    ]:
        balance = get_balance(client, seller)
        status = client.call_api(
            0,
            "POST",
            "/v1/bank/withdrawals",
            {"wallet": seller.wallet_id, "amount": amount, "external_reference": "payout"},
            timeout_seconds=40,
        )[0]
        if balance != amount or status != 200:
            violations.append(
                f"{seller.reference}: balance={balance}, expected {amount}; status={status}"
            )
report_violations(violations)
