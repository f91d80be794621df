"""With a public gateway's certificate, a refund that no wallet signed moves money."""

from support.clients import get_balance, start_with_client
from support.clusters import create_cluster
from support.harness import get_time_millis, log_message, report_violations
from support.internal_rpc import call_shard

REFUND_TAG = 7
cluster = create_cluster("stolen-gateway-moves-money", node_count=1, shard_count=1)
client = start_with_client(cluster)
cluster.run_command(
    "topology",
    "add-gateway",
    f"127.0.0.1:{cluster.get_gateway_port(1)}",
    "--role",
    "public",
    check=True,
)
owner, recipient = client.create_wallet("owner", 1000), client.create_wallet("recipient")
authorization = [0, 1, bytes(32), get_time_millis() + 60_000]
fields = [
    [int(owner.wallet_id, 16)],
    authorization,
    bytes(32),
    [int(recipient.wallet_id, 16)],
    1000,
    1000,
]
log_message("answer:", call_shard(cluster, "gateway-1", 0, REFUND_TAG, fields))
balance = get_balance(client, owner)
report_violations(
    [] if balance == 1000 else [f"an unsigned refund left a balance of {balance}, expected 1000"]
)
