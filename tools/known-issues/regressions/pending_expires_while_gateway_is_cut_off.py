"""Timely packets must not expire while their gateway is cut off for 75 s of an 80 s margin."""

import collections
import time

from proxies import Mode
from support.clients import start_scenario
from support.clusters import set_link_mode
from support.harness import IS_CONTROL, report_violations, wait_until
from support.procedures import count_settled

cluster, client, create_payments = start_scenario("pending_expires_while_gateway_is_cut_off", 10)
client.update_policy(expiry_margin_millis=80_000)
payments = create_payments(lifetime_millis=23_000, grace_millis=0)
set_link_mode(cluster, "gateway-0", Mode.DISCARD)
cut_time = time.time()
results = client.upload_payments(0, payments)
if set(results) not in ({"pending"}, {"retry"}):
    raise RuntimeError(f"expected pending or retry, got {results}")
if IS_CONTROL:
    time.sleep(3)
    set_link_mode(cluster, "gateway-0", Mode.FORWARD)
violations = []
if "pending" in results and not wait_until(
    lambda: count_settled(client, payments, 1) == len(payments), 31, 1
):
    violations.append(
        "pending packets are unsettled after 30 s, while gateway-1 reaches their shard"
    )
time.sleep(max(0, cut_time + 75 - time.time()))
set_link_mode(cluster, "gateway-0", Mode.FORWARD)
time.sleep(5)
outcomes = collections.Counter(client.upload_payments(1, payments))
if set(outcomes) != {"settled"}:
    violations.append(f"expected settled, got the final verdicts {dict(outcomes)}")
report_violations(violations)
