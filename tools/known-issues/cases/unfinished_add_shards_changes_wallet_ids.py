"""A restore changes the ids of wallets that were registered during an unfinished `add-shards`.

CONTROL=1 lets the command finish.
"""

import os
import signal

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import TicketClient, restore_cluster
from support.harness import report_violations
from support.operations_support import start_command

cluster = create_cluster("unfinished-add-shards", node_count=1)
client = start_with_client(cluster)
backup_directory = cluster.directory.parent / "backup"
cluster.run_command("backup", "create", backup_directory, check=True)
process = start_command(cluster, "topology", "add-shards", "--total", 3)
while not (cluster.directory / "offline/shards.json").exists() and process.poll() is None:
    pass
process.send_signal(signal.SIGSTOP)
sellers = [client.register_wallet(f"seller-{index}") for index in range(8)]
process.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGKILL)
process.wait()

client = TicketClient(restore_cluster(cluster, backup_directory), os.devnull)
repeated = [client.register_wallet(seller.reference, key=seller.key) for seller in sellers]
report_violations(
    [
        f"{old.reference} was {old.wallet_id} and is {new.wallet_id}"
        for old, new in zip(sellers, repeated, strict=True)
        if old.wallet_id != new.wallet_id
    ]
)
