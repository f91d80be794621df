"""While a restore has left the currency unconfirmed, a phone must be able to take the restored
cluster's TLS authority and upload, and `status` must name the currency.

CONTROL=1 takes the backup after the first deposit.
"""

from support.clusters import FaultCluster, run_logged, start_new_cluster
from support.harness import BASE_PORT, IS_CONTROL, OFFPAY, report_violations
from support.terminal_wallet import TerminalWallet

directory, cluster = start_new_cluster("run", node_count=1, shard_count=1)
seller = TerminalWallet(cluster, "seller", deposit=1 if IS_CONTROL else None)
cluster.run_command("backup", "create", directory / "backup", check=True)
seller.sell_to(TerminalWallet(cluster, "payer", deposit=100, load=50), 10)
cluster.close()
arguments = [directory / "backup", "--offline-keys", cluster.directory / "offline"]
seller.cluster = cluster = FaultCluster(
    OFFPAY, directory / "new", BASE_PORT, 1, 1, restore_arguments=arguments
)
cluster.start_cluster()
status = run_logged(cluster, "status").stdout
seller.run_logged("gateways")
seller.run_logged("sync")
verdict_counts = cluster.select_metrics("gateway-0", "^offpay_gateway_verdicts_total")
run_logged(cluster, "bank", "policy", "--currency=EUR", "--minor-unit-digits=2", check=True)
result = seller.run_logged("sync")
report_violations(
    ["the bank has not decided the seller's payment"] * (not verdict_counts)
    + ["status omits the unconfirmed currency"] * (("--currency" in status) == IS_CONTROL)
    + ["sync fails after the confirmation"] * bool(result.returncode)
)
