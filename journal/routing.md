# Routing packets and verdicts through a crowd

**Decision:** copy budget 4, forwarded only toward phones with at least as much coverage (gradient), renewed every 2 hours, and
one hour of verdict gossip. The other rules stay as `Forwarding` values: they are a line each, and the simulator compares them.

## Problem

Without relays, 62% of a festival's payments and under 15% of the traces' reach the bank before coverage returns. Flooding fixes
that, but each phone then pays for every payment that it can reach, which cannot work at 400,000 phones.

## Options

`offpay simulate` against a real cluster, seed 1, no misbehaving relays: a festival of 2,000 phones for a day (3,634 payments), the
SFHH conference trace (968) and the InVS15 office trace (4,259). Columns are as in docs/phones/relay.md. Every run passed its audit.

| Schedule | Routing | Decided | To settle, p50 / p90 | Known | To know, p50 | Radio kB, mean / max | Copies |
|---|---|---|---|---|---|---|---|
| Festival | direct | 61.5% | 209 / 1,104 | 38.9% | 664 | 12 / 285 | 1.9 |
|  | epidemic | 96.9% | 30 / 71 | 89.1% | 118 | 1,772 / 14,360 | 118.2 |
|  | spray 4 | 93.0% | 45 / 266 | 64.3% | 410 | 34 / 605 | 12.2 |
|  | spray 16 | 96.3% | 31 / 110 | 79.3% | 238 | 86 / 1,131 | 29.8 |
|  | spray 4, gossip 1 h | 93.0% | 45 / 265 | 81.3% | 181 | 56 / 1,902 | 7.1 |
|  | gradient 2 | 88.6% | 66 / 519 | 52.5% | 543 | 21 / 414 | 6.9 |
|  | gradient 4 | 93.1% | 42 / 245 | 64.3% | 404 | 32 / 556 | 11.9 |
|  | gradient 4, gossip 30 min | 93.0% | 42 / 249 | 76.2% | 235 | 38 / 1,258 | 9.0 |
|  | **gradient 4, gossip 1 h** | 93.0% | 42 / 247 | 82.1% | 173 | 57 / 1,974 | 6.7 |
|  | the same, seed 2 | 92.2% | 44 / 276 | 83.6% | 163 | 64 / 2,114 | 6.5 |
|  | the same, seed 3 | 91.9% | 42 / 270 | 83.2% | 162 | 60 / 1,957 | 6.4 |
|  | the same, no renewal | 92.0% | 42 / 335 | 79.0% | 173 | 45 / 1,704 | 4.5 |
|  | gradient 4, gossip 3 h | 92.8% | 43 / 258 | 84.3% | 154 | 436 / 6,149 | 4.3 |
|  | gradient 8, gossip 1 h | 95.3% | 35 / 152 | 85.7% | 145 | 75 / 2,344 | 9.1 |
| Conference | direct | 14.0% | 1,403 / 1,754 | 6.4% | 1,432 | 27 / 628 | 1.9 |
|  | epidemic | 99.8% | 7 / 37 | 92.4% | 24 | 496 / 3,259 | 8.8 |
|  | spray 4 | 86.3% | 95 / 1,211 | 44.8% | 341 | 79 / 1,130 | 9.8 |
|  | spray 16 | 98.3% | 15 / 113 | 79.5% | 173 | 127 / 955 | 10.3 |
|  | spray 4, gossip 1 h | 86.3% | 95 / 1,211 | 69.9% | 267 | 183 / 1,443 | 5.1 |
|  | gradient 2 | 97.0% | 18 / 188 | 68.8% | 267 | 41 / 567 | 5.5 |
|  | gradient 4 | 98.5% | 12 / 100 | 76.8% | 171 | 57 / 601 | 7.6 |
|  | gradient 4, gossip 30 min | 98.5% | 12 / 100 | 89.4% | 49 | 195 / 1,119 | 2.6 |
|  | **gradient 4, gossip 1 h** | 98.5% | 12 / 100 | 90.2% | 47 | 218 / 1,135 | 2.4 |
|  | the same, seed 2 | 97.9% | 16 / 150 | 85.8% | 87 | 227 / 1,271 | 2.7 |
|  | the same, seed 3 | 98.6% | 14 / 133 | 88.8% | 59 | 230 / 1,365 | 2.5 |
|  | gradient 4, gossip 3 h | 98.5% | 12 / 100 | 90.7% | 47 | 282 / 1,683 | 2.2 |
|  | gradient 8, gossip 1 h | 99.5% | 10 / 62 | 91.4% | 40 | 254 / 1,320 | 3.0 |
| Office | direct | 7.2% | 10,365 / 16,443 | 4.1% | 10,431 | 232 / 2,749 | 2.0 |
|  | epidemic | 98.9% | 52 / 959 | 95.4% | 235 | 4,269 / 12,757 | 11.4 |
|  | spray 4 | 95.8% | 212 / 1,881 | 80.5% | 1,438 | 644 / 4,373 | 5.4 |
|  | spray 16 | 98.1% | 65 / 1,123 | 89.9% | 708 | 891 / 4,773 | 7.1 |
|  | spray 4, gossip 1 h | 95.8% | 212 / 1,881 | 82.8% | 1,327 | 700 / 4,397 | 4.3 |
|  | gradient 2 | 96.8% | 147 / 1,548 | 85.6% | 1,350 | 344 / 2,480 | 4.4 |
|  | gradient 4 | 98.0% | 86 / 1,216 | 89.8% | 1,185 | 473 / 3,274 | 5.6 |
|  | gradient 4, gossip 30 min | 98.0% | 86 / 1,216 | 90.5% | 516 | 537 / 3,616 | 4.0 |
|  | **gradient 4, gossip 1 h** | 98.0% | 86 / 1,216 | 90.7% | 464 | 627 / 3,880 | 3.6 |
|  | the same, seed 2 | 98.2% | 79 / 1,129 | 92.1% | 465 | 603 / 3,818 | 3.8 |
|  | the same, seed 3 | 97.8% | 86 / 1,183 | 89.9% | 448 | 620 / 3,739 | 3.8 |
|  | gradient 4, gossip 3 h | 98.0% | 86 / 1,216 | 91.9% | 388 | 913 / 5,037 | 3.0 |
|  | gradient 8, gossip 1 h | 98.4% | 65 / 1,081 | 91.8% | 380 | 759 / 4,618 | 4.6 |

The rows spray 16, gradient 2 and gossip 3 h are from df38bc6, before gossip was capped and moved behind packets.

## What each part gains by itself

- **The gradient** matters where people differ in coverage: at the conference it cut the median from 95 to 12 minutes, with fewer
  bytes. At the festival it gained almost nothing (45 to 42), against expectation. The likely reason is that a stall's score is
  zero, so its first hop, which takes half of the budget, is as blind as spraying.
- **Gossip** was the wrong guess. The first default had none, on the theory that carriers would meet the seller again. They mostly
  did not, so she kept renewing the budgets of packets that had long settled. One hour cut the time until she knows by a factor of
  2.3 to 3.6 and the copies at the bank by 1.6 to 3.2, for 1.3 to 3.8 times the bytes. Three hours cost the festival another factor
  of 7.6 in bytes for 2 points: the reach grows exponentially with the duration. Hence also the cap of 256 in a contact.
- **Renewal** gained 1.0 point of delivery, and 3.3 points (87.5% to 90.8%) with 20% misbehaving relays.
- **Budget 8** is a close second: up to 2.3 points more, for 17-32% more bytes and 25-36% more copies.
- **Believing coverage claims** looked risky, since the simulated droppers claim to be online. With 20% misbehaving relays the
  gradient still beat spraying: 90.8% against 90.0% at the festival, 95.7% against 71.0% at the conference. A copy for an online
  peer costs no budget. A liar that claims a high score without being online would take budget, and was not simulated.

## Costs elsewhere

Gossip first went before packets, where it could fill a short contact. Sending it last left the default's figures unchanged, but
raised epidemic routing's copies at the festival from 68 to 118, and the cap raised them to 151. Epidemic routing is now exempt from
the cap. Even at 68 copies and 1,496 kB it cost 10 times the default's uploads and 26 times its bytes.

Flooders remain expensive: with 20% misbehaving relays, mean radio bytes rise 8 to 23 times. A relay cannot tell a random packet
from a sealed one. A proof of work or a blind token on each packet would bound that, and would change the packet format.

## With faults

| Schedule | Faults | Decided | To settle, min, p50 / p90 | Known | Radio kB, mean / max |
|---|---|---|---|---|---|
| Festival | 20% misbehaving relays | 90.8% | 52 / 407 | 74.9% | 447 / 6,177 |
| | 20% killed steps | 95.0% | 38 / 153 | 81.0% | 73 / 1,802 |
| Conference | 20% misbehaving relays | 95.7% | 23 / 282 | 85.0% | 5,027 / 95,097 |
| Office | 20% misbehaving relays | 97.3% | 155 / 1,454 | 88.0% | 5,339 / 34,231 |
