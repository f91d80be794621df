"""An upload that is repeated after damage to its spool record must settle."""

import os
import signal

from support.clients import start_scenario
from support.clusters import FaultCluster
from support.harness import IS_CONTROL, report_violations, require_condition, wait_until
from support.procedures import count_settled

cluster, client, create_payments = start_scenario(
    "repeated_upload_skips_damaged_spool", 2, FaultCluster
)
first_payment, payment = create_payments()
for node in cluster.nodes:
    cluster.send_signal(node, signal.SIGSTOP)
for spooled_payment in (first_payment, payment):
    require_condition(
        lambda item=spooled_payment: client.upload_payments(0, [item]) in (["pending"], ["retry"]),
        20,
        "the upload gets pending",
    )
path = next(
    path
    for path in (cluster.directory / "gateway-0/data/spool").glob("*.spool")
    if payment.packet in path.read_bytes()
)
if IS_CONTROL:
    cluster.kill_servers("gateway-0")
offset = path.read_bytes().find(payment.packet) + 100
with path.open("r+b") as spool_file:
    os.pwrite(spool_file.fileno(), bytes([payment.packet[100] ^ 1]), offset)
if IS_CONTROL:
    cluster.start_servers("gateway-0")
require_condition(
    lambda: client.upload_payments(0, [payment]) in (["pending"], ["retry"]),
    40,
    "the upload after the damage gets pending",
)
for node in cluster.nodes:
    cluster.send_signal(node, signal.SIGCONT)
require_condition(lambda: count_settled(client, [first_payment]), 30, "first_payment settles")
is_settled = wait_until(lambda: count_settled(client, [payment]), 30, 1)
report_violations(
    [] if is_settled else ["the repeated upload has not settled 30 s after the shard's return"]
)
