"""The public listener refuses the statement cursor of a restored cluster with 512 shards before
it reads the request.

CONTROL=1 uses the cursor of 256 shards, which gets as far as the missing signature.
"""

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.harness import log_message, report_violations

client = start_with_client(create_cluster("long-cursor", node_count=1))
wallet = client.register_wallet("customer")
cursor = "-".join(["1799512351416000"] * (256 if IS_CONTROL else 512))
status = client.send_request(
    0, "GET", f"/v1/wallets/{wallet.wallet_id}/statement?cursor={cursor}", None, {}, 10
)[0]
log_message(f"status={status}")
report_violations([f"a cursor of {len(cursor)} characters gets 414"] if status == 414 else [])
