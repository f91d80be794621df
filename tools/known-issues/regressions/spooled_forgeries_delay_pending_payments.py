"""While a shard has no majority, a client fills its spools with forgeries that name an unused
serial of a live allowance. Valid payments that then get `pending` must settle within 30 s of the
shard's return. CONTROL=1 sends no forgeries.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from protocol import PAYMENT_BODY_BYTES, seal_with_ticket
from support.clients import UPLOAD_BATCH_SIZE, count_outcomes, get_balance, start_with_client
from support.clusters import create_cluster, find_leader
from support.harness import (
    IS_CONTROL,
    log_message,
    report_violations,
    require_condition,
    wait_until,
)

GATEWAY_COUNT = 4
FORGERY_COUNT_PER_GATEWAY = 0 if IS_CONTROL else int(os.environ.get("COUNT", 100_000))
PAYMENT_COUNT = 20
SETTLEMENT_TIMEOUT_S = 30

cluster = create_cluster("spooled_forgeries", gateway_count=GATEWAY_COUNT)
cluster.extra_options = "-XX:TieredStopAtLevel=4 -XX:ActiveProcessorCount=2"
client = start_with_client(cluster)
payer = client.create_wallet("payer", PAYMENT_COUNT + 1)
payee = client.create_wallet("payee")
allowance = client.load_allowance(payer, PAYMENT_COUNT + 1, serial_count=PAYMENT_COUNT + 1)
template, *payments = (
    client.create_ticket_payment(payer, allowance, index, payee, 1)
    for index in range(PAYMENT_COUNT + 1)
)


def create_forgery() -> bytes:
    """Replaces the body's last field, and keeps the signature."""
    signed = template.signed_payment
    content = signed[: PAYMENT_BODY_BYTES - 32] + os.urandom(32) + signed[PAYMENT_BODY_BYTES:]
    return seal_with_ticket(allowance["ticket_book"], 0, content)


def upload_forgeries(gateway: int) -> list[str]:
    return [
        result
        for _ in range(0, FORGERY_COUNT_PER_GATEWAY, UPLOAD_BATCH_SIZE)
        for result in client.post_packets(
            gateway, [create_forgery() for _ in range(UPLOAD_BATCH_SIZE)]
        )
    ]


cluster.kill_servers("node-1", "node-2")
time.sleep(5)
with ThreadPoolExecutor(GATEWAY_COUNT) as executor:
    for results in executor.map(upload_forgeries, range(GATEWAY_COUNT)):
        log_message("forgeries", count_outcomes(results))
require_condition(
    lambda: set(client.upload_payments(0, payments)) == {"pending"}, 60, "the answer `pending`"
)
cluster.start_servers("node-1", "node-2")
require_condition(lambda: find_leader(cluster), 120, "the shard has a leader")
start_s = time.monotonic()
wait_until(lambda: get_balance(client, payee) == PAYMENT_COUNT, 300)
delay_s = time.monotonic() - start_s
log_message(f"balance={get_balance(client, payee)} delay_s={delay_s:.0f}")
report_violations(
    [f"pending payments settled {delay_s:.0f} s after their shard had returned"]
    if delay_s > SETTLEMENT_TIMEOUT_S
    else []
)
