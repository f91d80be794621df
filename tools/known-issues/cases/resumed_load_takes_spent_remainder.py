"""A top-up that never reached the bank is resumed with its old ceiling, which includes money
that the phone has spent since.

CONTROL=1 spends nothing in between.
"""

from support.harness import Client, report_violations
from support.phone_support import (
    BASE_PORT,
    IS_CONTROL,
    ResponseDroppingProxy,
    TerminalWallet,
    start_new_cluster,
)

directory, cluster = start_new_cluster("resumed_load_takes_spent_remainder")
seller, payer = (
    TerminalWallet(cluster, "seller"),
    TerminalWallet(cluster, "payer", deposit=1000, load=400),
)
proxy = ResponseDroppingProxy(cluster, BASE_PORT + 38)
proxy.route_wallet(payer)

# The proxy closes the connection of a load without forwarding it.
send_request = Client.send_request
Client.send_request = lambda client, gateway, method, target, *rest: (
    (0, b"")
    if target.endswith("/allowances")
    else send_request(client, gateway, method, target, *rest)
)
proxy.drops_response = lambda path, body: path.endswith("/allowances")
if payer.run_logged("load", 5).returncode == 0:
    raise RuntimeError("the load succeeded although its request was dropped")
Client.send_request, proxy.drops_response = send_request, lambda path, body: False
earlier_balance = payer.read_bank_funds()["balance"]
if not IS_CONTROL:
    seller.sell_to(payer, 400)
payer.run_logged("sync")
payer.run_logged("balance")
debit = earlier_balance - payer.read_bank_funds()["balance"]
report_violations([f"one load of 500 took {debit} from the balance"] * (debit != 500))
