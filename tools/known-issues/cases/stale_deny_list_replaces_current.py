"""A seller who has synchronized after a payer's activation takes the older deny list from a
relay, and declines that payer.

CONTROL=1 omits the contact with the relay.
"""

import atexit
import time

from support.fault_harness import run_logged
from support.harness import log_message, report_violations
from support.phone_support import BASE_PORT, IS_CONTROL, TerminalWallet, start_new_cluster

directory, cluster = start_new_cluster("stale_deny_list_replaces_current")
payer = TerminalWallet(cluster, "payer", deposit=100, load=50)
seller, carrier = TerminalWallet(cluster, "seller"), TerminalWallet(cluster, "carrier")
for command, wallet in (("freeze", carrier), ("activate", seller)):
    run_logged(cluster, "bank", command, "payer", check=True)
    time.sleep(3)
    wallet.run_logged("sync")
if not IS_CONTROL:
    address = f"127.0.0.1:{BASE_PORT + 38}"
    listener = seller.start_command("relay listen", address)
    atexit.register(listener.kill)
    listener.stderr.readline()
    carrier.read_json("relay connect", address)
    listener.communicate(timeout=60)
sale = seller.run_logged("accept", payer.pay_request(seller.create_request(20)))
log_message("spendable:", payer.read_json("balance", "--offline")["spendable"])
report_violations([f"an active payer was declined: {sale.stderr.strip()}"] * bool(sale.returncode))
