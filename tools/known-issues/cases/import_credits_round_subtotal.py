"""An import credits a subtotal of round amounts whose reference looks like those of the real rows.

CONTROL=1 passes --expected-total.
"""

from support.command_support import IS_CONTROL, create_cluster, get_balance, start_with_client
from support.harness import log_message, report_violations

SUBTOTAL_INDEX = 2
AMOUNTS = [10, 20, 30, 50, 10, 20, 10, 50]

cluster = create_cluster("round-subtotal", node_count=1)
client = start_with_client(cluster)
wallet = client.register_wallet("customer")
csv_file = cluster.directory.parent / "deposits.csv"
csv_file.write_text(
    "wallet_reference,amount,deposit_reference\n"
    + "".join(f"customer,{amount}.00,d-{index}\n" for index, amount in enumerate(AMOUNTS))
)
expected_total = sum(AMOUNTS) - AMOUNTS[SUBTOTAL_INDEX]
options = ["--expected-total", expected_total] if IS_CONTROL else []
log_message(cluster.run_command("bank", "import-deposits", csv_file, *options).stdout)
balance = get_balance(client, wallet)
report_violations(
    [f"the import credited {balance}, not {100 * expected_total}"]
    if balance > 100 * expected_total
    else []
)
