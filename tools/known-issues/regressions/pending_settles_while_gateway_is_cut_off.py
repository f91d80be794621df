"""`pending` packets must settle within 30 s although their gateway stays cut off."""

import signal
import time

from proxies import Mode
from support.clients import start_scenario
from support.clusters import set_link_mode
from support.harness import report_violations, require_condition, wait_until
from support.procedures import count_settled

cluster, client, create_payments = start_scenario("pending_settles_while_gateway_is_cut_off", 10)
client.update_policy(expiry_margin_millis=5_000)
payments = create_payments(lifetime_millis=23_000, grace_millis=0)
deadline = payments[0].allowance["upload_deadline_millis"] / 1000
for node in cluster.nodes[:2]:
    cluster.send_signal(node, signal.SIGSTOP)
require_condition(
    lambda: set(client.upload_payments(0, payments)) == {"pending"}, 15, "the answer is pending"
)
if time.time() >= deadline:
    raise RuntimeError("pending came after upload_deadline")
set_link_mode(cluster, "gateway-0", Mode.DISCARD)
time.sleep(deadline + 5 - time.time())
for node in cluster.nodes[:2]:
    cluster.send_signal(node, signal.SIGCONT)
time.sleep(5)
is_settled = wait_until(lambda: count_settled(client, payments, 1) == len(payments), 25, 1)
report_violations(
    [] if is_settled else ["pending packets are unsettled 30 s after their shard's return"]
)
