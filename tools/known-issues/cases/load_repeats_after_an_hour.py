"""A load whose answer was lost is applied again if it is repeated over an hour after a sync."""

import time

from support.harness import report_violations
from support.phone_support import (
    BASE_PORT,
    IS_CONTROL,
    ResponseDroppingProxy,
    TerminalWallet,
    start_new_cluster,
)

directory, cluster = start_new_cluster("load_repeats_after_an_hour")
proxy = ResponseDroppingProxy(cluster, BASE_PORT + 38)
payer = TerminalWallet(cluster, "payer", deposit=100)
proxy.route_wallet(payer)
proxy.drops_response = lambda path, body: path.endswith("/allowances")
if payer.run_logged("load", 10).returncode == 0:
    raise RuntimeError("the load succeeded although its response was dropped")
proxy.drops_response = lambda path, body: False
payer.read_json("sync")
# The wallet measures the hour by the bank's time.
time.sleep(0 if IS_CONTROL else 3660)
payer.read_json("load", 10)
escrow = payer.read_bank_funds()["escrow"]
report_violations([f"escrow={escrow}, expected 1000"] * (escrow != 1000))
