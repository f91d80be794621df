"""A carrier that scans the QR code with a revocation last discards the packets of the other codes.

CONTROL=1 scans the codes in their printed order."""

import subprocess

from support.fault_harness import run_logged
from support.harness import report_violations
from support.phone_support import IS_CONTROL, TerminalWallet, build_java_command, start_new_cluster

directory, cluster = start_new_cluster("qr_order_drops_packets")
seller, carrier, payer = (
    TerminalWallet(cluster, "seller"),
    TerminalWallet(cluster, "carrier"),
    TerminalWallet(cluster, "payer", deposit=50, load=50),
)
seller.sell_to(payer, 7)
carrier.read_json("relay import", seller.export_bundle()["message"])
carrier.read_json("sync")
seller.read_json("relay import", carrier.export_bundle()["message"])
run_logged(cluster, "keys", "rotate", "signing", "sealing", check=True)
run_logged(cluster, "keys", "revoke", "signing", 1, check=True)
seller.read_json("relay import", TerminalWallet(cluster, "visitor").export_bundle()["message"])

codes = subprocess.run(
    build_java_command("DecodeQrCodes.java"),
    input=seller.run_command("relay export", "--qr").stdout,
    text=True,
    stdout=subprocess.PIPE,
    check=True,
).stdout.split()
if len(codes) < 2 or seller.read_totals("received")["pending"] != 700:
    raise RuntimeError(f"expected a pending payment in several codes, got {len(codes)} codes")
for code in codes if IS_CONTROL else codes[1:] + codes[:1]:
    carrier.run_logged("relay import", code)
carrier.run_logged("sync")
seller.run_logged("relay import", carrier.export_bundle()["message"])
totals = seller.read_totals("received")
report_violations(
    [
        f"the carrier scanned all {len(codes)} codes and synchronized, but did not "
        f"upload the packet: {totals}"
    ]
    * (totals["settled"] != 700)
)
