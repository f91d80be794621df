"""A shard that a restore recreates must keep the events that a consumer has not read."""

import re
import time

from support.clients import ScriptClient, start_with_client
from support.clusters import create_cluster, restore_cluster, run_logged
from support.harness import IS_CONTROL, report_violations, require_condition

cluster = create_cluster("recreated-shard")
client = start_with_client(cluster)
backup_directory = cluster.directory.parent / "backup"
cluster.run_command("bank", "feed", "commit", "core", check=True)
commands = [("backup", "create", backup_directory), ("topology", "add-shards", "--total", 2)]
for command in reversed(commands) if IS_CONTROL else commands:
    cluster.run_command(*command, check=True)

restored = restore_cluster(cluster, backup_directory, "--grace-period", "1s")
restored.run_command("bank", "policy", "--currency", "EUR", "--minor-unit-digits", 2, check=True)
client = ScriptClient(restored)
restored.run_command(
    "bank", "policy", "--lifetime", "3s", "--grace", "3s", "--retention", "1s", check=True
)
restored.run_command("bank", "policy", "--expiry-margin", "1s", check=True)
payer, payee = client.create_wallet_on_shard("payer", 1, 1000), client.create_wallet("payee")
client.settle_payments(
    0, [client.create_payment(payer, client.load_allowance(payer, 1000), 0, payee, 100)]
)
run_logged(restored, "bank", "feed", "consumers", check=True)
require_condition(
    lambda: client.fetch_funds(payer)["escrow"] == 0, 120, "the allowance is released"
)
time.sleep(8)
run_logged(restored, "bank", "feed", "consumers", check=True)
result = run_logged(restored, "bank", "feed", "read", "--consumer", "core")
instruction = re.search(r"feed commit core ([0-9-]+)", result.stdout)
# Every consumer gets cursor_lost after a restore. This one commits after retention has passed.
if instruction:
    run_logged(restored, "bank", "feed", "commit", "core", instruction.group(1), check=True)
    result = run_logged(restored, "bank", "feed", "read", "--consumer", "core")
report_violations(
    []
    if result.returncode == 0 and payer.wallet_id in result.stdout
    else ["retention deleted events of shard 1 that consumer core had not read"]
)
