"""A claim whose receipt a revoked key has signed is refused, not listed, if it precedes the
repeated registration of its payer. Phones never file a refused claim again.

CONTROL=1 repeats the registration first.
"""

import os

from support.command_support import IS_CONTROL, create_cluster, get_balance, start_with_client
from support.fault_harness import TicketClient, restore_cluster, run_logged
from support.harness import log_message, report_violations

cluster = create_cluster("held_claim_order", node_count=1)
client = start_with_client(cluster)
backup_directory = cluster.directory.parent / "backup"
seller = client.register_wallet("seller")
cluster.run_command("backup", "create", backup_directory, check=True)
payer = client.register_wallet("payer", 10_000)
payment = client.create_payment(payer, client.issue_allowance(payer, 5_000), 0, seller, 3_000)
client.settle_payments(0, [payment])
receipt = client.upload_packets(0, [payment.packet])[0]

cluster = restore_cluster(cluster, backup_directory)
if os.environ.get("REVOKE") != "0":
    cluster.run_command("keys", "revoke", "signing", 1, check=True)
client = TicketClient(cluster, os.devnull)
if IS_CONTROL:
    client.register_wallet("payer", 10_000, key=payer.key)
claim = {"signed_payment": payment.signed_payment.hex(), "receipt": receipt}
status, response = client.call_api(0, "POST", "/v1/claims", claim)
log_message("claim", status, response.get("code"), response.get("detail"))
client.register_wallet("payer", 10_000, key=payer.key)
for write in client.require_success(0, "GET", "/v1/bank/open-writes")["writes"]:
    run_logged(cluster, "bank", "claims", "pay", write["id"])
run_logged(cluster, "bank", "claims", "pay", "--all")
balance = get_balance(client, seller)
report_violations([f"the seller has balance={balance}, expected 3000"] * (balance != 3_000))
