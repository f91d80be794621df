"""Compares ledger feeds before and after faults or a restore, by docs/integration/banking.md."""

from itertools import pairwise
from typing import Any, NamedTuple

from client import Client, Request
from recorder import log_progress
from scenario import require_equal

MIN_RESTORE_GAP = 1_000_000


class Feed(NamedTuple):
    events_by_shard: dict[int, list[dict[str, Any]]]
    end_cursor: str


def create_page_request(cursor: str) -> Request:
    return Request("GET", f"/v1/bank/feed?limit=1000&cursor={cursor}")


def read_feed(client: Client, cursor: str = "0") -> Feed:
    events_by_shard: dict[int, list[dict[str, Any]]] = {}
    has_more = True
    while has_more:
        page = client.execute_request(create_page_request(cursor))
        for event in page["events"]:
            events_by_shard.setdefault(event["shard"], []).append(event)
        cursor, has_more = page["next_cursor"], page["has_more"]
    return Feed(events_by_shard, cursor)


class FeedConsumer:
    """Follows the feed, whose events must never change."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._feed = Feed({}, "0")

    def read_new_events(self) -> None:
        new_feed = read_feed(self._client, self._feed.end_cursor)
        for shard, events in new_feed.events_by_shard.items():
            self._feed.events_by_shard.setdefault(shard, []).extend(events)
        self._feed = self._feed._replace(end_cursor=new_feed.end_cursor)

    def verify_events(self) -> None:
        """Needs an idle ledger."""
        self.read_new_events()
        whole_feed = read_feed(self._client)
        require_equal("the cursor", whole_feed.end_cursor, self._feed.end_cursor)
        for shard, events in whole_feed.events_by_shard.items():
            for event, expected in zip(events, self._feed.events_by_shard[shard], strict=True):
                require_equal(f"the next event of shard {shard}", event, expected)
        log_progress(f"the feed up to {whole_feed.end_cursor} equals what its consumer had read")


def verify_restored_feed(client: Client, former_feed: Feed, restore_cursor: str) -> None:
    """restore_cursor is the one that the restore printed. former_feed must have later events."""
    status, response = client.retry_request(create_page_request(former_feed.end_cursor))
    answer = status, response.get("code")
    require_equal(f"the answer to cursor {former_feed.end_cursor}", answer, (410, "cursor_lost"))
    whole_feed, resumed_feed = read_feed(client), read_feed(client, restore_cursor)
    first_lost_positions = [int(text) for text in restore_cursor.split("-")]
    # A shard that a cursor omits is at position 0.
    first_lost_positions += [0] * max(former_feed.events_by_shard)
    for shard, former_events in former_feed.events_by_shard.items():
        new_events = resumed_feed.events_by_shard.get(shard, [])
        expected_events = former_events[: first_lost_positions[shard]] + new_events
        events = whole_feed.events_by_shard.get(shard, [])
        for event, expected_event in zip(events, expected_events, strict=True):
            require_equal(f"the next event of shard {shard}", event, expected_event)
        positions = [event["position"] for event in new_events]
        min_position = max(len(former_events), first_lost_positions[shard] + MIN_RESTORE_GAP)
        if positions and positions[0] < min_position:
            raise AssertionError(f"shard {shard} resumes at {positions[0]}, below {min_position}")
        for previous, position in pairwise(positions):
            require_equal(f"the next position of shard {shard}", position, previous + 1)
    log_progress(f"the feed kept {sum(first_lost_positions)} events, and reused no position")
