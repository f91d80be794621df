# The radio protocol

Until 0.8.0 offpay had no radio: a sale was two QR scans, and an app had to supply the relay's link. No phone or Bluetooth hardware was
available, so the design favors what every stack is reported to support, and keeps all logic outside the adapters.

## Transport

| Option | Finding | |
|---|---|---|
| L2CAP channels | 5-15 ms for a sale's bytes under QEMU, against 85-130 ms for GATT. Needs Android API 29, and has no D-Bus API in BlueZ. | Not chosen |
| GATT with pairing | A dialog on both phones. The reply is already encrypted and everything is signed. | Not chosen |
| GATT, one characteristic | Works from API 26, on iOS and on BlueZ. | Chosen |

A frame of MTU - 3 bytes, which the relay library used, stalled a BlueZ contact at MTU 185: BlueZ packs notifications into a packet whose header is 2 bytes longer. So a frame
has at most MTU - 5. It spends 3 of those on a channel id and a sequence number, which is 17% at MTU 23. Without the id a queue cannot work on BlueZ, whose notifications go to all
centrals. The alternative, a read for each frame, costs a round trip for each. The relay's `Fragmenter` cuts the stream, so there is still one such class.

## One scan

The code on the screen is the ordinary payment request, so it also serves the web wallet. The buyer could send her reply at once, in one round trip. We spend a second one, about
0.25 s, on a signed offer that covers her nonce. A signed payment cannot be taken back, and a declined one stays locked until its allowance ends. So she signs only
while connected to a seller who has just said that the request is open. The same exchange then serves the printed code, which cannot hold a request.

At a printed code, giving all buyers the seller's one open request would let two of them pay it. Leases that survive a cut need timers on both sides. Instead, each buyer gets
a request of her own, and the seller keeps no state that a retry needs. The one request on a screen is held only while a channel is open.
The price is a stored request for each stranger who asks, hence the limit of one unpaid request in 2 s.

After a killed app, a second scan of a printed code must not pay twice, and neither must a sale that the seller has typed in again. The wallet already keeps unacknowledged replies, so the purchase repeats such a reply instead. It does
so only for an hour: many QR buyers never scan the acknowledgement, and would otherwise have to scan twice on each later visit.

## Comparing codes

Without a commitment, a stranger in the middle tries a million nonces offline. The side that commits learns the code first, and can abandon the attempt before the other
shows anything. If the buyer commits, a stranger can therefore try the seller again and again, unseen. With the seller committing, every code that a stranger learns from her is on
her screen, and the unseen attempts are against a buyer, who stops after 10. Both orders take 3 round trips.

## Relay identifiers

An identifier in the advertisement would tell a relay whom it has met. iOS can advertise no data, and with a 128-bit UUID a legacy advertisement has room for 6 bytes
only as manufacturer data. An identifier that does not change at the same instant as the address also links the two addresses. So the private address is the only identifier.
It costs a repeated contact of about a second after each rotation, and where a phone connects from another address than it advertises.

## Budgets

With one budget for both directions, a flood of connections would stop a relay from delivering its own packets. With two, a flood under new addresses held links for 214 s of a
simulated hour, and the relay still reached a carrier. One address first had a quarter of a share, but its first contact took it to 53 s of the hour's 210, so it now has a fifth.

## What the tests found

Fuzzing duplicated a channel's first frame. The peripheral then started a new channel, and sent a frame while the previous channel's was in flight, which Android refuses.
The new channel now inherits that state.

A relay first had one delay for each address, which a refused attempt also started. Two relays could then refuse each other in turn, without end: the fuzzed relay test found a pair that
had not delivered after 30 clean minutes. Each direction now has its own delays.

On BlueZ, the first sale waited 10 s to connect. The purchase keeps scanning, for sellers that it has not seen yet, and Linux 6.1 starts a connection only when the current scan period ends.
The adapter now stops the scan while it connects. A whole sale with a cut link then took 4-7 s, including the start of two JVMs.

## In the crowd simulator

Each encounter now runs a real `Radio` on each side, with a stopped clock: the schedule, not the scan, decides who meets. One run of each build on 3 busy cores:

| Schedule | Decided, before and after | Radio kB per phone | Real time of the schedule |
|---|---|---|---|
| Festival, 2,000 phones, 1 day | 93.0%, 93.0% | 57.5, 63.0 | 18 s, 23 s |
| Office trace | 98.0%, 98.0% | 705, 769 | 24 s, 27 s |

So the frame header and the offer cost 9% more bytes. The simulator does not show what the scan schedule costs: a scan in 30 s misses many contacts of 5 s. That needs
a schedule of who is in range, and for how long, instead of one of contacts.
