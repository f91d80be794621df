"""While a restore has left the currency unconfirmed, gateways withhold the bank's keys. A phone
uploads but can verify no verdict, so `wallet sync` fails and does not report the upload.

CONTROL=1 takes the backup after the first deposit.
"""

from support.clusters import restore_cluster, start_new_cluster
from support.harness import IS_CONTROL, report_violations
from support.terminal_wallet import TerminalWallet

directory, cluster = start_new_cluster("run", node_count=1, shard_count=1)
seller = TerminalWallet(cluster, "seller", deposit=1 if IS_CONTROL else None)
cluster.run_command("backup", "create", directory / "backup", check=True)
seller.sell_to(TerminalWallet(cluster, "payer", deposit=100, load=50), 10)
seller.cluster = restore_cluster(cluster, directory / "backup")
seller.read_json("gateways")
result = seller.run_logged("sync")
report_violations(
    [f"sync exits with {result.returncode}"] * bool(result.returncode)
    + ["sync does not report the upload"] * ("Packets uploaded: 1" not in result.stdout)
)
