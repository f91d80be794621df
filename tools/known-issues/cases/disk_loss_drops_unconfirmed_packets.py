"""A delivered packet that has not got `pending` is on one gateway alone, and is lost with its disk.

Here the gateway reaches no node. CONTROL=1 keeps the disk.
"""

import shutil

from support.clients import start_scenario
from support.clusters import FaultCluster
from support.harness import IS_CONTROL, report_violations, wait_until

cluster, client, create_payments = start_scenario("disk_loss", 1, FaultCluster)
payment = create_payments()[0]
initial_balance = client.fetch_funds(payment.payee)["balance"]
cluster.kill_servers(*cluster.nodes)
outcome = client.upload_payments(1, [payment])[0]
if outcome != "retry" or not wait_until(
    lambda: list(cluster.directory.glob("gateway-1/data/spool/*.spool")), 10
):
    raise RuntimeError(f"expected retry and a spool file, got {outcome}")
cluster.kill_servers("gateway-1")
if not IS_CONTROL:
    shutil.rmtree(cluster.directory / "gateway-1/data")
cluster.start_cluster()
is_settled = wait_until(lambda: client.fetch_funds(payment.payee)["balance"] > initial_balance, 31)
report_violations([] if is_settled else ["a delivered payment did not settle within 30 s"])
