"""What a history does not record, taken from the report: faults, deadlines and the margin."""

import math
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from enum import Enum
from functools import cache, cached_property
from itertools import pairwise
from typing import Any, NamedTuple

SECOND_US = 1_000_000
SETTLEMENT_TIMEOUT_US = 30 * SECOND_US
# A gateway spools an undecided packet after 2 s. The third second is for the fsync.
SPOOL_DELAY_US = 3 * SECOND_US
# Upload deadlines are set on the bank's clock, which the benchmark can only estimate.
DEADLINE_TOLERANCE_US = 2 * SECOND_US
# A shard loses up to a second of expiry at each of the two leader changes around a fault.
LEADER_CHANGE_LAG_US = 2 * SECOND_US
# A majority replaces a failed leader within this time.
ELECTION_TIMEOUT_US = 10 * SECOND_US
# The lag of expiry closes by this fraction of the time that passes.
LAG_CLOSING_RATE = 0.1

DISK_LOSS_ACTIONS = ("wipe", "rollback")
CRASH_ACTIONS = ("kill", "reboot", "power_loss", *DISK_LOSS_ACTIONS)
# A server that is only slow excuses no late payment.
SLOWDOWN_ACTIONS = ("delay", "slow_disk", "stutter")

Interval = tuple[float, float]


class Exemption(Enum):
    """The delays and losses that no design can avoid. journal/strict-checks.md shows why."""

    OUTAGE = "outage"
    GATEWAY_DOWN = "gateway_down"
    GATEWAY_LOSS = "gateway_loss"
    BOTH_COPIES = "both_copies"
    EXPIRY_LAG = "expiry_lag"
    MARGIN_EXCEEDED = "margin_exceeded"
    REFUSAL = "refusal"
    UNSEEN_REFUSAL = "unseen_refusal"
    OLD_RELEASE = "old_release"


class Fault(NamedTuple):
    """One server's fault. A crash lasts until the server, started at restart_us, is ready."""

    server: str
    action: str
    start_us: float
    end_us: float
    restart_us: float = math.inf


class Placement(NamedTuple):
    """The nodes that held a shard's replicas."""

    shard: int
    nodes: list[str]
    start_us: float = -math.inf
    end_us: float = math.inf


class Delivery(NamedTuple):
    """A gateway had a packet at time_us: in memory, in its spool, or also on a node."""

    gateway: int
    time_us: int
    is_spooled: bool = False
    has_second_copy: bool = False


@dataclass(frozen=True)
class Conditions:
    """By default, there is no fault or overload, and no allowance expires.

    Without placements, node-0 to node-2 hold every shard.
    """

    faults: tuple[Fault, ...] = ()
    upload_deadlines_us: dict[str, int] = field(default_factory=dict)
    gateway_count: int = 2
    placements: tuple[Placement, ...] = ()
    expiry_margin_us: int = 0
    # Until then, a server ran a release before 0.8.0, which has no margin.
    old_release_end_us: float = -math.inf
    exemptions: frozenset[Exemption] = frozenset(Exemption) - {Exemption.REFUSAL}

    def find_shards(self, *wallets: str) -> frozenset[int]:
        """Returns the shards of wallets, or all shards if there are no wallets."""
        if not self.placements:
            return frozenset([0])
        shards = frozenset(int(wallet[:4], 16) for wallet in wallets)
        return shards or frozenset(placement.shard for placement in self.placements)

    def _list_placements(self, shards: frozenset[int]) -> list[Placement]:
        placements = self.placements or (Placement(0, ["node-0", "node-1", "node-2"]),)
        return [item for item in placements if item.shard in shards]

    @cached_property
    def list_downtimes(self) -> Callable[[frozenset[int], str, bool], list[Interval]]:
        return cache(self._list_downtimes)

    def _list_downtimes(
        self, shards: frozenset[int], gateway: str, has_second_copy: bool
    ) -> list[Interval]:
        """Returns, in order, the intervals that do not count for a packet on gateway, if any."""
        placements = self._list_placements(shards)
        faults = [fault for fault in self.faults if fault.action not in SLOWDOWN_ACTIONS]

        def is_downtime(time_us: float) -> bool:
            active = [fault for fault in faults if fault.start_us <= time_us < fault.end_us]
            servers = {fault.server for fault in active}
            gateway_count = sum(server.startswith("gateway-") for server in servers)
            is_outage = gateway_count >= self.gateway_count or any(
                item.start_us <= time_us < item.end_us and not has_majority(item.nodes, active)
                for item in placements
            )
            if is_outage and Exemption.OUTAGE in self.exemptions:
                return True
            if has_second_copy:
                # A client cannot know which node has the copy.
                is_node_down = len(servers) > gateway_count
                return (
                    gateway in servers and is_node_down and Exemption.BOTH_COPIES in self.exemptions
                )
            return gateway in servers and Exemption.GATEWAY_DOWN in self.exemptions

        times = {time for fault in faults for time in (fault.start_us, fault.end_us)}
        times.update(time for item in placements for time in (item.start_us, item.end_us))
        return [interval for interval in pairwise(sorted(times)) if is_downtime(interval[0])]

    def get_upload_deadline(self, allowance_id: str) -> float:
        return self.upload_deadlines_us.get(allowance_id, math.inf)

    def compute_earliest_expiry(self, allowance_id: str) -> float:
        deadline_us = self.get_upload_deadline(allowance_id)
        margin_us = self.expiry_margin_us if deadline_us >= self.old_release_end_us else 0
        return deadline_us + margin_us - DEADLINE_TOLERANCE_US

    def compute_latest_expiry(self, allowance_id: str, payer: str, decision_us: float) -> float:
        """Returns when the shard must have begun to reject payments, as of decision_us."""
        deadline_us = self.get_upload_deadline(allowance_id)
        if Exemption.OLD_RELEASE in self.exemptions:
            # Expiry stands still during an upgrade.
            deadline_us = max(deadline_us, self.old_release_end_us)
        expiry_us = deadline_us + self.expiry_margin_us + DEADLINE_TOLERANCE_US
        if decision_us > expiry_us and Exemption.EXPIRY_LAG in self.exemptions:
            return expiry_us + self.compute_max_lag(self.find_shards(payer), decision_us)
        return expiry_us

    def compute_max_lag(self, shards: frozenset[int], time_us: float) -> float:
        """A shard may lack a leader after each fault of its nodes, and when its replicas move."""
        placements = self._list_placements(shards)
        intervals = {(item.start_us, item.start_us) for item in placements} | {
            (fault.start_us, self._compute_lag_end(fault, shards))
            for fault in self.faults
            for item in placements
            if fault.server in item.nodes and item.start_us <= fault.end_us
        }
        lag_us, counted_until_us = 0.0, -math.inf
        for start_us, end_us in sorted(intervals):
            if -math.inf < start_us < time_us:
                lag_us = max(0, lag_us - LAG_CLOSING_RATE * max(0, start_us - counted_until_us))
                uncounted_start_us = max(start_us, counted_until_us)
                counted_until_us = max(uncounted_start_us, min(end_us, time_us))
                lag_us += counted_until_us - uncounted_start_us + LEADER_CHANGE_LAG_US
        return max(0, lag_us - LAG_CLOSING_RATE * (time_us - counted_until_us))

    def _compute_lag_end(self, fault: Fault, shards: frozenset[int]) -> float:
        """Only a slowdown or an outage delays expiry for longer than an election."""
        is_outage = any(
            start_us < fault.end_us and fault.start_us < end_us
            for start_us, end_us in self.list_downtimes(shards, "", False)
        )
        if is_outage or fault.action in SLOWDOWN_ACTIONS:
            return fault.end_us
        return min(fault.end_us, fault.start_us + ELECTION_TIMEOUT_US)

    def is_cut_off_for_margin(
        self, delivery: Delivery, shards: frozenset[int], allowance_id: str
    ) -> bool:
        """Whether the packet's holders were down for the margin before they could submit it.

        An outage of the shard delays the submission, but does not use up the margin.
        """
        gateway = f"gateway-{delivery.gateway}"
        downtimes = self.list_downtimes(shards, gateway, delivery.has_second_copy)
        submitted_us = add_uptime(delivery.time_us, SPOOL_DELAY_US, downtimes)
        gateway_faults = [
            fault
            for fault in self.faults
            if fault.server == gateway and fault.action not in SLOWDOWN_ACTIONS
        ]
        cut_off_us = sum(
            max(0, min(end_us, submitted_us) - max(start_us, delivery.time_us))
            for start_us, end_us in downtimes
            if any(fault.start_us <= start_us < fault.end_us for fault in gateway_faults)
        )
        return (
            Exemption.MARGIN_EXCEEDED in self.exemptions
            and submitted_us > self.compute_earliest_expiry(allowance_id)
            and cut_off_us > max(0, self.expiry_margin_us - SPOOL_DELAY_US - DEADLINE_TOLERANCE_US)
        )

    def compute_settlement_deadline(self, sent_us: float, shards: frozenset[int]) -> float:
        """Returns when a client that can turn to any gateway must have its verdict."""
        return add_uptime(sent_us, SETTLEMENT_TIMEOUT_US, self.list_downtimes(shards, "", False))

    def compute_decision_deadline(self, delivery: Delivery, shards: frozenset[int]) -> float:
        """Returns when the packet must be decided, or infinity if it may be lost."""
        gateway = f"gateway-{delivery.gateway}"
        downtimes = self.list_downtimes(shards, gateway, delivery.has_second_copy)
        if not delivery.is_spooled and Exemption.REFUSAL not in self.exemptions:
            # Without overload, a gateway that has had SPOOL_DELAY_US has decided the packet.
            outages = self.list_downtimes(shards, "", False)
            decided_us = add_uptime(delivery.time_us, SPOOL_DELAY_US, outages)
            if add_uptime(delivery.time_us, SPOOL_DELAY_US, downtimes) == decided_us:
                downtimes = outages
        deadline_us = add_uptime(delivery.time_us, SETTLEMENT_TIMEOUT_US, downtimes)
        faults = [f for f in self.faults if min(f.end_us, f.restart_us) >= delivery.time_us]
        lost_disks = {
            f.server for f in faults if f.action in DISK_LOSS_ACTIONS and f.start_us <= deadline_us
        }
        if delivery.has_second_copy:
            is_lost = gateway in lost_disks and any(s.startswith("node-") for s in lost_disks)
            return math.inf if is_lost and Exemption.BOTH_COPIES in self.exemptions else deadline_us
        faults = [fault for fault in faults if fault.server == gateway]
        pauses = sorted((f.start_us, f.end_us) for f in faults if f.action == "pause")
        spooled_us = add_uptime(delivery.time_us, SPOOL_DELAY_US, pauses)
        is_lost = gateway in lost_disks or (
            not delivery.is_spooled
            and any(f.action in CRASH_ACTIONS and f.start_us <= spooled_us for f in faults)
        )
        return math.inf if is_lost and Exemption.GATEWAY_LOSS in self.exemptions else deadline_us


def has_majority(nodes: Collection[str], faults: list[Fault]) -> bool:
    """A node that only the gateways cannot reach counts while another relays for it."""
    stopped_nodes = {fault.server for fault in faults if fault.action != "isolate"}
    has_relay = not {fault.server for fault in faults}.issuperset(nodes)
    return has_relay and len(set(nodes) - stopped_nodes) > len(nodes) / 2


def add_uptime(start_us: float, uptime_us: int, downtimes: Iterable[Interval]) -> float:
    """Returns when uptime_us have passed outside downtimes, which are ordered and disjoint."""
    end_us = start_us + uptime_us
    for downtime_start_us, downtime_end_us in downtimes:
        if downtime_start_us < end_us and downtime_end_us > start_us:
            end_us += downtime_end_us - max(downtime_start_us, start_us)
    return end_us


def parse_conditions(report: dict[str, Any], gateway_count: int) -> Conditions:
    """Reads the benchmark's faults and shard_replicas, or the Recorder's fields instead."""
    faults = tuple(
        Fault(
            server["server"],
            fault["action"],
            server["start_us"],
            server["end_us"]
            + (fault["recovered_after_s"] * SECOND_US if fault["action"] in CRASH_ACTIONS else 0),
            server["end_us"],
        )
        for fault in report.get("faults", [])
        for server in fault["servers"]
    ) + tuple(Fault(**fields) for fields in report.get("server_faults", []))
    placements = [Placement(*fields) for fields in report.get("placements", [])] + [
        Placement(shard, [f"node-{node_id}" for node_id in node_ids])
        for shard, node_ids in enumerate(report.get("shard_replicas", []))
    ]
    return Conditions(
        faults,
        report["upload_deadlines_us"],
        gateway_count,
        tuple(placements),
        report.get("expiry_margin_us", 0),
        report.get("old_release_end_us", -math.inf),
    )
