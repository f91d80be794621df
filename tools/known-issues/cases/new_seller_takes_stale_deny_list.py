"""A seller who has synchronized twice but has not yet sold takes an older deny list from a relay,
and declines a payer who is active again.

CONTROL=1 lets the seller create and cancel a request before her last synchronization.
"""

import atexit
import time

from support.fault_harness import run_logged
from support.harness import report_violations
from support.phone_support import BASE_PORT, IS_CONTROL, TerminalWallet, start_new_cluster

directory, cluster = start_new_cluster(
    "new_seller_takes_stale_deny_list", node_count=1, shard_count=1
)
payer = TerminalWallet(cluster, "payer", deposit=100, load=50)
seller, carrier = TerminalWallet(cluster, "seller"), TerminalWallet(cluster, "carrier")
seller.read_json("sync")
if IS_CONTROL:
    seller.create_request(1)
    seller.read_json("cancel")
for command, wallet in (("freeze", carrier), ("activate", seller)):
    run_logged(cluster, "bank", command, "payer", check=True)
    time.sleep(3)
    wallet.read_json("sync")
address = f"127.0.0.1:{BASE_PORT + 38}"
listener = seller.start_command("relay listen", address)
atexit.register(listener.kill)
listener.stderr.readline()
carrier.read_json("relay connect", address)
listener.communicate(timeout=60)
sale = seller.run_logged("accept", payer.pay_request(seller.create_request(20)))
report_violations([f"an active payer was declined: {sale.stderr.strip()}"] * bool(sale.returncode))
