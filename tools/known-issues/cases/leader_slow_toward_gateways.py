"""Only the link between the gateway and the leader is delayed, by 120 ms each way. The leader
stays. CONTROL=1 adds no delay.
"""

import queue
import statistics
import threading
import time

from support.command_support import (
    BASE_PORT,
    IS_CONTROL,
    create_cluster,
    find_leader,
    require_condition,
    start_with_client,
)
from support.harness import log_message, poll_verdict, report_violations
from support.operations_support import TcpProxy, set_peer_addresses


class DelayProxy(TcpProxy):
    delay_seconds = 0.0

    def copy_bytes(self, source, target):
        chunks = queue.SimpleQueue()

        def send_chunks():
            try:
                for due_time, chunk in iter(chunks.get, None):
                    time.sleep(max(0, due_time - time.time()))
                    target.sendall(chunk)
            except OSError:
                pass
            self.shut_down_sockets([source, target])

        threading.Thread(target=send_chunks, daemon=True).start()
        try:
            while chunk := source.recv(65536):
                chunks.put((time.time() + self.delay_seconds, chunk))
        except OSError:
            pass
        chunks.put(None)


cluster = create_cluster("leader-slow-toward-gateways")
proxy = DelayProxy(BASE_PORT + 30, BASE_PORT)
set_peer_addresses(cluster, "gateway-0", {0: BASE_PORT + 30})
client = start_with_client(cluster)
payer, payee = client.register_wallet("payer", 10_000), client.register_wallet("payee")
allowance = client.issue_allowance(payer, 10_000)
require_condition(lambda: find_leader(cluster) == "node-0", 30, "node-0 leads shard 0")
proxy.delay_seconds = 0 if IS_CONTROL else 0.12
results = []
for offset in range(20):
    results.append(
        poll_verdict(client, client.create_payment(payer, allowance, offset, payee, 1), 30)
    )
    time.sleep(1)
latencies = [seconds for _, seconds in results]
log_message(
    f"outcomes={ {outcome for outcome, _ in results} }, median={statistics.median(latencies)} "
    f"s, max={max(latencies)} s"
)
is_slow = min(latencies[-10:]) >= 0.2 and find_leader(cluster) == "node-0"
report_violations(
    ["node-0 still leads after 20 s, and every payment waits for its slow link"] if is_slow else []
)
