"""Timely packets must not expire while their gateway is cut off for 75 s of an 80 s margin."""

import collections
import time

from support.harness import report_violations, wait_until
from support.history_support import FORWARD, IS_CONTROL, RESET, start_scenario
from support.regression_support import count_settled, set_link_mode

cluster, client, create_payments = start_scenario("pending_expires_while_gateway_is_cut_off", 10)
client.update_policy(expiry_margin_millis=80_000)
payments = create_payments(lifetime_millis=23_000, grace_millis=0)
set_link_mode(cluster, "gateway-0", RESET)
cut_time = time.time()
results = client.upload_payments(0, payments)
if set(results) not in ({"pending"}, {"retry"}):
    raise RuntimeError(f"expected pending or retry, got {results}")
if IS_CONTROL:
    time.sleep(3)
    set_link_mode(cluster, "gateway-0", FORWARD)
violations = []
if "pending" in results and not wait_until(
    lambda: count_settled(client, payments, 1) == len(payments), 31, 1
):
    violations.append(
        "pending packets are unsettled after 30 s, while gateway-1 reaches their shard"
    )
time.sleep(max(0, cut_time + 75 - time.time()))
set_link_mode(cluster, "gateway-0", FORWARD)
time.sleep(5)
outcomes = collections.Counter(client.upload_payments(1, payments))
if set(outcomes) != {"settled"}:
    violations.append(f"expected settled, got the final verdicts {dict(outcomes)}")
report_violations(violations)
