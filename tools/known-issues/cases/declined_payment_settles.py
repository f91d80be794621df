"""A declined payment settles, and stays with a seller whose phone does not synchronize."""

from support.clusters import start_new_cluster
from support.harness import IS_CONTROL, report_violations
from support.terminal_wallet import TerminalWallet

directory, cluster = start_new_cluster("declined_payment_settles")
payer, seller = (
    TerminalWallet(cluster, "payer", deposit=50, load=50),
    TerminalWallet(cluster, "seller"),
)
reply = payer.pay_request(seller.create_request(10))
seller.read_json("cancel")
if seller.run_logged("accept", reply).returncode == 0:
    raise RuntimeError("the seller accepted a cancelled sale")
payer.read_json("sync")
if IS_CONTROL:
    seller.read_json("sync")
balance = seller.read_bank_funds()["balance"]
report_violations([f"the seller keeps {balance} of a declined payment"] * (balance != 0))
