"""Every node's fsync takes 3 s, and the leader crashes. A payment must settle within 30 s.
CONTROL=1 uses 1,000 ms.
"""

from support.clients import poll_verdict, start_with_client
from support.clusters import create_cluster, find_leader
from support.harness import IS_CONTROL, log_message, report_violations

cluster = create_cluster("slow_disk_failover")
client = start_with_client(cluster)
payer, payee = client.create_wallet("payer", 1000), client.create_wallet("payee")
allowance = client.load_allowance(payer, 1000)
payments = [client.create_ticket_payment(payer, allowance, offset, payee, 1) for offset in range(5)]
for node in cluster.nodes:
    cluster.set_fault(node, 1000 if IS_CONTROL else 3000)
log_message([poll_verdict(client, payment, 70) for payment in payments[:4]])
cluster.kill_servers(find_leader(cluster))
outcome, seconds = poll_verdict(client, payments[4], 70)
log_message(outcome, seconds)
report_violations([f"the payment is {outcome} after {seconds} s"] if seconds > 30 else [])
