"""Archive reads take 300 ms on every node. Once a relay uploads copies of older payments, new
payments stop settling, although they need no such read. CONTROL=1 leaves the delay out.
"""

import json
import os
import threading
import time
from pathlib import Path

from support import fault_harness
from support.command_support import BASE_PORT, IS_CONTROL
from support.fault_harness import OFFPAY, FaultCluster, TicketClient
from support.harness import create_run_directory, poll_verdict, report_violations

if not IS_CONTROL:
    library = Path(fault_harness.__file__).with_name("slow_read_library.c")
    fault_harness.FAULT_LIBRARY_SOURCE += library.read_text()
directory = create_run_directory("slow_reads_on_all_replicas")
cluster = FaultCluster(OFFPAY, directory / "cluster", BASE_PORT, gateway_count=1, shard_count=1)
cluster.start_cluster()
client = TicketClient(cluster, os.devnull)
payer, payee = client.register_wallet("payer", 1000), client.register_wallet("payee")
allowance = client.issue_allowance(payer, 1000, serial_count=1000)
payments = [client.create_ticket_payment(payer, allowance, index, payee, 1) for index in range(660)]
client.settle_payments(0, payments[:640])
# A leader keeps its last 65,536 records in memory.
for start in range(0, 75_000, 5_000):
    deposits = [
        {"wallet": payee.wallet_id, "amount": 1, "external_reference": f"filler-{index}"}
        for index in range(start, start + 5_000)
    ]
    body = json.dumps({"deposits": deposits}).encode()
    headers = {"Content-Type": "application/json"}
    status = client.send_request(0, "POST", "/v1/bank/deposit-batches", body, headers, 30)[0]
    if status != 200:
        raise RuntimeError(f"a deposit batch got status {status}")
time.sleep(10)


def upload_copies() -> None:
    """Each copy has a new seal, so the gateway's verdict cache does not answer it."""
    for first in range(0, 640, 64):
        batch = payments[first : first + 64]
        client.upload_packets(0, [client.seal_packet(payment.signed_payment) for payment in batch])
        time.sleep(0.5)


threading.Thread(target=upload_copies, daemon=True).start()
for payment in payments[640:]:
    outcome, seconds = poll_verdict(client, payment, 35)
    if seconds > 30:
        report_violations([f"a new payment is {outcome} after {seconds} s with all nodes up"])
    time.sleep(1)
report_violations([])
