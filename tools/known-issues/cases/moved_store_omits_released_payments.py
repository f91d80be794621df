"""A store that is restored without its signing counter does not list the payments of an allowance
that was loaded after the copy and has been released since.

CONTROL=1 keeps the counter.
"""

import os
import shutil
from pathlib import Path

from support.harness import Client, report_violations, wait_until
from support.phone_support import IS_CONTROL, TerminalWallet, start_new_cluster

directory, cluster = start_new_cluster(
    "moved_store_omits_released_payments", node_count=1, shard_count=1
)
client = Client(cluster, directory / "history.jsonl")
document = client.require_success(0, "GET", "/v1/bank/policy")
limits = document["policy"]["allowance_limits"]
limits["lifetime_millis"]["default_value"] = 30_000
limits["grace_millis"].update(min=0, default_value=10_000)
client.require_success(0, "PUT", "/v1/bank/policy", document)
seller, payer = TerminalWallet(cluster, "seller"), TerminalWallet(cluster, "payer", deposit=100)
payer.read_json("sync")
shutil.copytree(payer.directory, directory / "copy")
request = seller.create_request(7)
payer.read_json("load", 20)
payer.pay_request(request)
payer.read_json("sync")
if not wait_until(lambda: payer.read_bank_funds()["escrow"] == 0, 120):
    raise RuntimeError("the allowance was not released")
shutil.rmtree(payer.directory)
shutil.copytree(directory / "copy", payer.directory)
if not IS_CONTROL:
    for counter_file in Path(os.environ["XDG_STATE_HOME"]).glob("offpay/*.counter"):
        counter_file.unlink()
for command in ("sync", "sync", "list", "balance"):
    payer.run_logged(command)
settled_amount = payer.read_json("balance", "--offline")["sent"]["settled"]
report_violations(
    [f"the payer has settled={settled_amount}, expected 700"] * (settled_amount != 700)
)
