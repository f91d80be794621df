"""Servers reach the nodes by a name, which stops resolving. The nodes then pause for 4 s, so the
gateway replaces its connections. A payment must still settle. CONTROL=1 keeps the name.
"""

import json
import signal
import socket
import time

from support.clients import ScriptClient, poll_verdict
from support.clusters import create_cluster
from support.harness import IS_CONTROL, log_message, report_violations

cluster = create_cluster("dns_outage_prevents_reconnection")
hosts_file = cluster.directory / "hosts"
local_line = f"127.0.0.1 localhost {socket.gethostname()}\n"
hosts_file.write_text(local_line + "127.0.0.1 nodes.test\n")
cluster.extra_options += f" -Djdk.net.hosts.file={hosts_file}"
for name in cluster.nodes + cluster.gateways:
    path = cluster.directory / name / f"{name.split('-')[0]}.json"
    addresses = {index: f"nodes.test:{cluster.base_port + 2 * index}" for index in range(3)}
    path.write_text(json.dumps(json.loads(path.read_text()) | {"peer_addresses": addresses}))
cluster.start_cluster()
client = ScriptClient(cluster)
payer, payee = client.create_wallet("payer", 1000), client.create_wallet("payee")
payment = client.create_ticket_payment(payer, client.load_allowance(payer, 1000), 0, payee, 1)
if not IS_CONTROL:
    hosts_file.write_text(local_line)
time.sleep(35)  # The JVM caches an address for 30 s.
for number in (signal.SIGSTOP, signal.SIGCONT):
    for node in cluster.nodes:
        cluster.send_signal(node, number)
    time.sleep(4)
outcome, seconds = poll_verdict(client, payment, 30)
log_message(outcome, seconds)
report_violations([] if outcome == "settled" else [f"the payment is {outcome} after {seconds} s"])
