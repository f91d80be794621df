"""A restore with an offline directory from before `add-shards` gives lost wallets other ids.

CONTROL=1 restores with the latest offline directory.
"""

import shutil

from support.clients import ScriptClient, start_with_client
from support.clusters import create_cluster, restore_cluster
from support.harness import IS_CONTROL, report_violations

cluster = create_cluster("outdated-offline", node_count=1)
client = start_with_client(cluster)
directory = cluster.directory.parent
cluster.run_command("backup", "create", directory / "backup", check=True)
shutil.copytree(cluster.directory / "offline", directory / "outdated")
cluster.run_command("topology", "add-shards", "--total", 3, check=True)
sellers = [client.create_wallet(f"seller-{index}") for index in range(8)]
if not IS_CONTROL:
    shutil.rmtree(cluster.directory / "offline")
    shutil.move(directory / "outdated", cluster.directory / "offline")

cluster = restore_cluster(cluster, directory / "backup")
cluster.run_command("bank", "policy", "--currency", "EUR", "--minor-unit-digits", 2, check=True)
client = ScriptClient(cluster)
repeated = [client.create_wallet(seller.reference, key=seller.key) for seller in sellers]
report_violations(
    [
        f"{old.reference} was {old.wallet_id} and is {new.wallet_id}"
        for old, new in zip(sellers, repeated, strict=False)
        if old.wallet_id != new.wallet_id
    ]
)
