"""A copy of a settled payment gets other receipt bytes after `keys revoke`, and `retired`
after retention.

CONTROL=1 only rotates the key, and keeps the default retention.
"""

import time

from support.clients import get_outcome, start_scenario
from support.clusters import FaultCluster
from support.harness import IS_CONTROL, report_violations

cluster, client, create_payments = start_scenario("copy_gets_another_answer", 1, FaultCluster)
long_payment = create_payments()[0]
if not IS_CONTROL:
    client.update_policy(retention_millis=2000, expiry_margin_millis=1000)
    time.sleep(3)
payer = client.create_wallet("short-lived", 100)
short_payment = client.create_ticket_payment(
    payer,
    client.load_allowance(payer, 100, lifetime_millis=5000, grace_millis=0),
    0,
    long_payment.payee,
    10,
)
payments = [long_payment, short_payment]
client.settle_payments(0, payments)
receipts = client.post_packets(0, [payment.packet for payment in payments])
cluster.run_command("keys", "rotate", "signing", check=True)
if not IS_CONTROL:
    cluster.run_command("keys", "revoke", "signing", 1, check=True)
time.sleep(12)
verdicts = client.post_packets(1, [payment.packet for payment in payments])
report_violations(
    [
        f"{description}: expected the first receipt's bytes, got {get_outcome(verdict)} under "
        f"key {int(verdict[86:90], 16)}"
        for description, receipt, verdict in zip(
            ["after revocation", "after retention"], receipts, verdicts, strict=False
        )
        if verdict != receipt
    ]
)
