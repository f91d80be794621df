"""The statement of a device without sales costs as much as all of its wallet's
records.
"""

from support.command_support import create_cluster, start_with_client
from support.harness import report_violations

cluster = create_cluster("device-statement-scans-wallet", node_count=1, shard_count=1)
client = start_with_client(cluster)
wallet = client.register_wallet("metro")
path = cluster.directory.parent / "deposits.csv"
path.write_text(
    "wallet_reference,amount,deposit_reference\n"
    + "".join(f"metro,1,d-{index}\n" for index in range(17_000))
)
cluster.run_command("bank", "import-deposits", path, check=True)
page = client.require_success(
    0, "GET", f"/v1/bank/wallets/{wallet.wallet_id}/statement?device_id=000000000001"
)
report_violations(
    ["the empty statement of a device needs more than one page of 16,384 examined records"]
    if page["has_more"]
    else []
)
