"""Packets answered `retry` with 0 s ("This gateway
settles it") are lost in a crash with an intact disk.

The shard has no leader. The gateway is killed 1 s after its answer to a datagram, and restarts.
CONTROL=1 sends the packets over HTTPS and disconnects at the time of that answer, with the same
faults.
"""

import time

from support.fault_harness import FaultCluster
from support.harness import log_message, report_violations, wait_until
from support.history_support import IS_CONTROL, start_scenario

cluster, client, create_payments = start_scenario(
    "accepted_datagram_lost_in_gateway_crash", 3, FaultCluster
)
payments, tokens = create_payments(), client.fetch_tokens()
packets = [payment.packet for payment in payments]
leader = next(
    node
    for node in cluster.nodes
    if cluster.read_metrics(node).get('offpay_shard_leader{shard="0"}')
)
cluster.kill_servers(leader, next(node for node in cluster.nodes if node != leader))
if IS_CONTROL:
    client.upload_and_disconnect(0, packets, 0.7)
else:
    answer = client.send_datagram(0, tokens[0], packets)
    if set(answer["results"]) != {"retry"} or answer["retry_after_seconds"]:
        raise RuntimeError(f"expected retry with retry_after_seconds=0, got {answer}")
time.sleep(1)
cluster.kill_servers("gateway-0")
log_message(
    "spool:", [path.name for path in (cluster.directory / "gateway-0/data/spool").glob("*.spool")]
)
cluster.start_cluster()
wait_until(lambda: client.count_settled(payments) == len(payments), 31, 1)
missing_count = len(payments) - client.count_settled(payments)
report_violations(
    [
        f"{missing_count} of {len(payments)} accepted packets are unsettled 31 s after the "
        f"cluster is healthy"
    ]
    if missing_count
    else []
)
