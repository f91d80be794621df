"""A buyer, a seller and a relay that use `offpay wallet` across an upgrade."""

import json

from client import Client
from cluster import Cluster
from scenario import require_equal

PRICE = 5
OPENING_BALANCE = 100
MINOR_UNITS = 100


class TerminalWallets:
    """Each command runs on the cluster's current distribution."""

    def __init__(self, cluster: Cluster, client: Client) -> None:
        self._cluster = cluster
        self._client = client
        self._wallet_ids = {name: self._enrol_wallet(name) for name in ("buyer", "seller", "relay")}
        self._sale_count = 0
        cluster.run_command("bank", "deposit", "buyer", OPENING_BALANCE, "--reference", "opening")
        self.run_command("buyer", "load", OPENING_BALANCE // 2)

    def _enrol_wallet(self, name: str) -> str:
        registration = json.loads(self._cluster.run_command("bank", "register", name, "--json"))
        self.run_command(name, "enrol", "--", registration["code"])
        return str(registration["wallet"])

    def run_command(self, name: str, command: str, *arguments: object) -> str:
        directory = self._cluster.directory.parent / name
        return self._cluster.run_command("wallet", *command.split(), "-d", directory, *arguments)

    def sell_offline(self) -> str:
        """Returns the payer's reply."""
        request = self.run_command("seller", "request", PRICE)
        reply = self.run_command("buyer", "pay", "--yes", request)
        self.run_command("seller", "accept", reply)
        self._sale_count += 1
        return reply

    def pass_packets_to_relay(self) -> None:
        self.run_command("relay", "relay import", self.run_command("seller", "relay export"))

    def refund_first_sale(self) -> None:
        self.run_command("seller", "refund", 1)
        self._sale_count -= 1

    def verify_synchronization(self, *names: str) -> None:
        """Once these wallets have synchronized, each sale must have moved its price once."""
        for name in names:
            self.run_command(name, "sync")
        revenue = self._sale_count * PRICE
        for name, expected in (("seller", revenue), ("buyer", OPENING_BALANCE - revenue)):
            total = sum(self._client.read_funds(self._wallet_ids[name]))
            require_equal(f"the total of the {name}", total, expected * MINOR_UNITS)
