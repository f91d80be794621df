"""A restore with an offline directory from before `add-shards` gives lost wallets other ids.

CONTROL=1 restores with the latest offline directory.
"""

import os
import shutil

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import TicketClient, restore_cluster
from support.harness import report_violations

cluster = create_cluster("outdated-offline", node_count=1)
client = start_with_client(cluster)
directory = cluster.directory.parent
cluster.run_command("backup", "create", directory / "backup", check=True)
shutil.copytree(cluster.directory / "offline", directory / "outdated")
cluster.run_command("topology", "add-shards", "--total", 3, check=True)
sellers = [client.register_wallet(f"seller-{index}") for index in range(8)]
if not IS_CONTROL:
    shutil.rmtree(cluster.directory / "offline")
    shutil.move(directory / "outdated", cluster.directory / "offline")

cluster = restore_cluster(cluster, directory / "backup")
cluster.run_command("bank", "policy", "--currency", "EUR", "--minor-unit-digits", 2, check=True)
client = TicketClient(cluster, os.devnull)
repeated = [client.register_wallet(seller.reference, key=seller.key) for seller in sellers]
report_violations(
    [
        f"{old.reference} was {old.wallet_id} and is {new.wallet_id}"
        for old, new in zip(sellers, repeated, strict=False)
        if old.wallet_id != new.wallet_id
    ]
)
