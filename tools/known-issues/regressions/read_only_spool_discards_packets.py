"""The shard is down and the spool is read-only. A gateway with a heap of 384 MiB must keep 36,000
packets in memory, and settle them without another upload. CONTROL=1 leaves the disk writable.
"""

from support.clients import count_outcomes, start_test_cluster
from support.clusters import SPOOL_READ_ONLY
from support.harness import IS_CONTROL, log_message, report_violations, wait_until

cluster, client = start_test_cluster(
    "read_only_spool", "-Xms384m -Xmx384m", gateway_count=1, shard_count=1
)
seller = client.create_wallet("seller")
packets = client.create_bulk_packets([seller], 36_001)
cluster.kill_servers("node-1", "node-2")
if not wait_until(lambda: client.post_packets(0, packets[:1]) == ["pending"], 20):
    raise RuntimeError("the first packet was not answered pending within 20 s")
cluster.kill_servers("node-0")
if not IS_CONTROL:
    cluster.set_fault("gateway-0", spool_fault=SPOOL_READ_ONLY)
for start in range(1, len(packets), 1000):
    log_message(count_outcomes(client.post_packets(0, packets[start : start + 1000])))
cluster.start_cluster()
wait_until(lambda: client.fetch_funds(seller)["balance"] == len(packets), 31, 1)
missing_count = len(packets) - client.fetch_funds(seller)["balance"]
log_message(cluster.select_metrics("gateway-0", "discarded"))
report_violations([f"{missing_count} refused packets never settled"] if missing_count else [])
