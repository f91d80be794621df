"""A backup is restored twice, the second time from stored copies of the backup and of `offline/`,
which predate the first restore, and on a machine without its record. Phones that met the first
restored cluster must keep working.

CONTROL=1 restores the same backup directory again.
"""

import shutil

from support.clusters import FaultCluster, restore_cluster, run_logged, start_new_cluster
from support.harness import BASE_PORT, IS_CONTROL, OFFPAY, log_message, report_violations
from support.terminal_wallet import TerminalWallet

directory, cluster = start_new_cluster("second_restore_reuses_epoch", node_count=1, shard_count=2)
seller, payer = (
    TerminalWallet(cluster, "seller"),
    TerminalWallet(cluster, "payer", deposit=100, load=50),
)
cluster.run_command("backup", "create", directory / "backup", check=True)
shutil.copytree(cluster.directory / "offline", directory / "stored-offline")
shutil.copytree(directory / "backup", directory / "stored-backup")


def connect_wallets(cluster: FaultCluster) -> list[int]:
    for wallet in (seller, payer):
        wallet.cluster = cluster
        wallet.read_json("gateways")
    return [wallet.run_logged("sync").returncode for wallet in (seller, payer)]


first = restore_cluster(cluster, directory / "backup")
connect_wallets(first)
seller.sell_to(payer, 7)
if any(connect_wallets(first)) or seller.read_bank_funds()["balance"] != 700:
    raise RuntimeError("the sale did not settle in the first restored cluster")
first.close()
shutil.rmtree(directory / "state/offpay/restores")
backup_directory = directory / ("backup" if IS_CONTROL else "stored-backup")
second = FaultCluster(
    OFFPAY,
    directory / "second",
    BASE_PORT,
    gateway_count=1,
    restore_arguments=[backup_directory, "--offline-keys", directory / "stored-offline"],
)
second.start_cluster()
run_logged(second, "keys", "list")
connect_wallets(second)
exit_codes = connect_wallets(second)
balance = seller.read_bank_funds()["balance"]
seller.run_logged("balance")
payer.run_logged("load", 5)
log_message(f"{balance=}")
report_violations(
    [f"the second sync of seller and payer exits with {exit_codes}"] * any(exit_codes)
    + [f"the seller has a receipt for 700, and {balance=}"] * (balance != 700)
)
