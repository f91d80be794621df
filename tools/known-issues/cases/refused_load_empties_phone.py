"""A load that the bank refuses has already unloaded all that the phone could spend.

CONTROL=1 deposits enough to cover the merged allowance without unloading first."""

from support.harness import report_violations
from support.phone_support import IS_CONTROL, TerminalWallet, start_new_cluster

directory, cluster = start_new_cluster("refused_load_empties_phone")
payer = TerminalWallet(cluster, "payer", deposit=200 if IS_CONTROL else 100, load=60)
if payer.run_logged("load", 10, "--payments", 5000).returncode == 0:
    raise RuntimeError("the bank accepted serial_count=5000")
spendable = payer.read_json("balance", "--offline")["spendable"]
report_violations(
    [f"a refused load left spendable={spendable}, expected 6000"] * (spendable != 6000)
)
