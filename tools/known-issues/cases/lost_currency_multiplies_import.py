"""After a restore that has lost the currency, a repeated import credits 100 times the amount, and
the repeated policy is refused permanently.

CONTROL=1 repeats the policy before the import."""

import os

from support.command_support import IS_CONTROL, create_cluster, start_with_client
from support.fault_harness import TicketClient, restore_cluster, run_logged
from support.harness import report_violations

cluster = create_cluster("lost_currency_multiplies_import", node_count=1)
directory = cluster.directory.parent
start_with_client(cluster)
cluster.run_command("backup", "create", directory / "backup", check=True)
(directory / "wallets.csv").write_text("external_reference,opening_balance\nada,5000\n")
commands = [
    ("bank", "policy", "--currency", "JPY", "--minor-unit-digits", 0),
    ("bank", "import-wallets", directory / "wallets.csv", "--expected-total", 5000),
]
for command in commands:
    run_logged(cluster, *command, check=True)
cluster = restore_cluster(cluster, directory / "backup")
for command in commands if IS_CONTROL else reversed(commands):
    run_logged(cluster, *command)
client = TicketClient(cluster, os.devnull)
currency = client.require_success(0, "GET", "/v1/bank/policy")["policy"]["currency"]["code"]
status, wallet = client.call_api(0, "GET", "/v1/bank/wallets?external_reference=ada")
balance = wallet["funds"]["balance"] if status == 200 else 0
is_wrong = currency != "JPY" or balance > 5000
report_violations([f"currency={currency} balance={balance}, expected JPY and 5000"] * is_wrong)
