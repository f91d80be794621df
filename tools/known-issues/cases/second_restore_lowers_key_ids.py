"""An old backup is restored, and then a recent one, with a stored copy of `offline/` that predates
the first restore. Key ids grow with a backup's age, so the second restore's are the lower ones.
Phones that met the first restored cluster must keep working.

The second restore runs as if on another machine. CONTROL=1 runs it on the first one's.
"""

import shutil
import time

from support.clusters import FaultCluster, restore_cluster, run_logged, start_new_cluster
from support.harness import BASE_PORT, IS_CONTROL, OFFPAY, report_violations
from support.terminal_wallet import TerminalWallet

# Must exceed the lifetime of the first restored cluster.
BACKUP_INTERVAL_SECONDS = 180

directory, cluster = start_new_cluster("run", node_count=1, shard_count=1)
seller = TerminalWallet(cluster, "seller")
payer = TerminalWallet(cluster, "payer", deposit=100, load=50)
cluster.run_command("backup", "create", directory / "old-backup", check=True)
time.sleep(BACKUP_INTERVAL_SECONDS)
cluster.run_command("backup", "create", directory / "recent-backup", check=True)
shutil.copytree(cluster.directory / "offline", directory / "stored-offline")


def synchronize_wallets(cluster: FaultCluster) -> list[int]:
    for wallet in (seller, payer):
        wallet.cluster = cluster
        wallet.run_logged("gateways")
    return [wallet.run_logged("sync").returncode for wallet in (seller, payer)]


first = restore_cluster(cluster, directory / "old-backup")
run_logged(first, "keys", "list")
synchronize_wallets(first)
seller.sell_to(payer, 7)
if any(synchronize_wallets(first)) or seller.read_bank_funds()["balance"] != 700:
    raise RuntimeError("the sale did not settle in the first restored cluster")
first.close()
if not IS_CONTROL:
    shutil.rmtree(directory / "state/offpay/restores")
arguments = [directory / "recent-backup", "--offline-keys", directory / "stored-offline"]
second = FaultCluster(OFFPAY, directory / "second", BASE_PORT, 1, 1, restore_arguments=arguments)
second.start_cluster()
run_logged(second, "keys", "list")
synchronize_wallets(second)
exit_codes = synchronize_wallets(second)
balance = seller.read_bank_funds()["balance"]
report_violations(
    [f"the second sync of seller and payer exits with {exit_codes}"] * any(exit_codes)
    + [f"the seller has a receipt for 700, and {balance=}"] * (balance != 700)
)
