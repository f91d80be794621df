"""What a history does not record, taken from the report: faults and upload deadlines."""

import math
from dataclasses import dataclass, field, replace
from functools import cached_property
from itertools import pairwise
from typing import Any, NamedTuple

from history import Pending, Upload

SECOND_US = 1_000_000
SETTLEMENT_TIMEOUT_US = 30 * SECOND_US
# A gateway spools an undecided packet after 2 s. The third second is for the fsync.
SPOOL_DELAY_US = 3 * SECOND_US
# Upload deadlines are set on the bank's clock, which the benchmark can only estimate.
DEADLINE_TOLERANCE_US = 2 * SECOND_US

SPOOL_LOSS_ACTIONS = ("wipe", "rollback", "spool-damage")
# A server that is only slow excuses no late payment.
SLOWDOWN_ACTIONS = ("delay", "slow_disk", "stutter")


class Fault(NamedTuple):
    """One server's fault, from its injection until the server has caught up."""

    server: str
    action: str
    start_us: float
    end_us: float


@dataclass(frozen=True)
class Conditions:
    """The defaults are the strictest: no fault excuses a delay, and no allowance expires."""

    faults: tuple[Fault, ...] = ()
    upload_deadlines_us: dict[str, int] = field(default_factory=dict)
    gateway_count: int = 2

    @cached_property
    def outages(self) -> list[tuple[float, float]]:
        """The intervals, in order, with no gateway or with no majority for some shard."""
        times = sorted({time for fault in self.faults for time in (fault.start_us, fault.end_us)})
        return [interval for interval in pairwise(times) if self._is_outage(interval[0])]

    def _is_outage(self, time_us: float) -> bool:
        servers = {
            fault.server
            for fault in self.faults
            if fault.start_us <= time_us < fault.end_us and fault.action not in SLOWDOWN_ACTIONS
        }
        node_count = sum(server.startswith("node-") for server in servers)
        # On up to 5 nodes, any two hold a majority of some shard's 3 replicas.
        return node_count >= 2 or len(servers) - node_count >= self.gateway_count

    def compute_earliest_expiry(self, allowance_id: str) -> float:
        return self.upload_deadlines_us.get(allowance_id, math.inf) - DEADLINE_TOLERANCE_US

    def compute_settlement_deadline(self, sent_us: float) -> float:
        """Returns when 30 s have passed since sent_us, not counting outages."""
        deadline_us = sent_us + SETTLEMENT_TIMEOUT_US
        for start_us, end_us in self.outages:
            if start_us < deadline_us and end_us > sent_us:
                deadline_us += end_us - max(start_us, sent_us)
        return deadline_us

    def compute_spool_deadline(self, copy: Pending) -> float:
        """Returns when a spooled copy must be decided, or infinity if its spool may be lost."""
        gateway = f"gateway-{copy.gateway}"
        faults = tuple(
            f for f in self.faults if f.server == gateway or f.server.startswith("node-")
        )
        # No other gateway holds the copy, so each fault of this one is an outage.
        conditions = replace(self, faults=faults, gateway_count=1)
        deadline_us = conditions.compute_settlement_deadline(copy.end_us)
        is_exposed = any(
            fault.server == gateway
            and fault.action in SPOOL_LOSS_ACTIONS
            and fault.start_us <= deadline_us
            and fault.end_us >= copy.start_us
            for fault in faults
        )
        return math.inf if is_exposed else deadline_us

    def is_delivered(self, hangup: Upload) -> bool:
        """Returns False if the gateway may have lost the packet of an upload that hung up."""
        for fault in self.faults:
            if fault.server == f"gateway-{hangup.gateway}" and fault.end_us >= hangup.start_us:
                exposure_end_us = (
                    self.compute_settlement_deadline(hangup.end_us)
                    if fault.action in SPOOL_LOSS_ACTIONS
                    else hangup.end_us + SPOOL_DELAY_US
                )
                if fault.start_us <= exposure_end_us:
                    return False
        return True


def parse_conditions(report: dict[str, Any], gateway_count: int) -> Conditions:
    faults = tuple(
        Fault(
            server["server"],
            fault["action"],
            server["start_us"],
            server["end_us"] + fault["recovered_after_s"] * SECOND_US,
        )
        for fault in report["faults"]
        for server in fault["servers"]
    )
    return Conditions(faults, report["upload_deadlines_us"], gateway_count)
