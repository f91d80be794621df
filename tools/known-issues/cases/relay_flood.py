"""A relay cannot verify a sealed packet, so it stores and forwards random ones."""

import subprocess

from support.clusters import start_new_cluster
from support.harness import report_violations
from support.terminal_wallet import TerminalWallet, build_java_command

directory, cluster = start_new_cluster("relay_flood")
payer = TerminalWallet(cluster, "payer", deposit=50, load=50)
seller, carrier = TerminalWallet(cluster, "seller"), TerminalWallet(cluster, "carrier")
seller.sell_to(payer, 1)
command = build_java_command("CreateJunkBundle.java", seller.export_bundle()["message"])
carrier.read_json("relay import", input_text=subprocess.check_output(command, text=True))
packet_count = carrier.export_bundle()["packet_count"]
report_violations([f"the carrier forwards {packet_count} random packets"] * (packet_count > 0))
