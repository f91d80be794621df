"""Two offline sellers accept one serial from a wallet and its copy on another phone.

An honest customer who restores a backup on a new phone has the same effect."""

import copy
import os
import shutil

from support.clusters import start_new_cluster
from support.harness import IS_CONTROL, report_violations
from support.terminal_wallet import TerminalWallet

directory, cluster = start_new_cluster("cloned_wallet_spends_twice")
payer = TerminalWallet(cluster, "payer", deposit=50, load=50)
sellers = [TerminalWallet(cluster, name) for name in ("first", "second")]
clone = copy.copy(payer)
clone.directory = shutil.copytree(payer.directory, directory / "clone")
sellers[0].sell_to(payer, 10)
os.environ["XDG_STATE_HOME"] = str(directory / "other-phone")
sellers[1].sell_to(payer if IS_CONTROL else clone, 10)
for seller in sellers:
    seller.read_json("sync")
balances = [seller.read_bank_funds()["balance"] for seller in sellers]
report_violations(
    [f"balances={balances} after two accepted sales of 1000"] * (balances != [1000, 1000])
)
