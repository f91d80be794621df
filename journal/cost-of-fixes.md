# What the fixes of 0.7.0 cost

`offpay bench` with 3 nodes, 4 gateways and 60,000 wallets sent 60,000 uploads/s for 35 s, half in datagrams with 0.5% loss. A node was
killed at 3 s, paused at 16 s and cut off at 26 s, each for 5 s. Runs alternated on a dedicated 32-core AMD EPYC machine, and all passed every check.

| | 0.6.0 | ef5bc9c6 |
|---|--:|--:|
| Gateway CPU, s | 39.9, 36.8, 44.6 | 45.1, 41.5, 44.0 |
| Node CPU, s | 50.7, 44.3, 52.5 | 52.9, 51.4, 50.6 |
| Upload p99, ms | 763, 826, 758 | 873, 827, 788 |
| Longest upload, ms | 3,658, 3,545, 3,643 | 3,666, 3,578, 3,713 |

The medians rose by 10% for gateway CPU and 8% for p99, but the ranges overlap.

## With the strict checks

The same faults and rates, with 50,000 payers and 5,000 payees. All runs passed, those of 21aba791 under the [strict checks](strict-checks.md) and with no excuse used.

| | 0.6.0 | 21aba791 |
|---|--:|--:|
| Gateway CPU, s | 50.3, 45.0, 45.1 | 46.9, 46.6, 44.5 |
| Node CPU, s | 60.0, 52.5, 51.8 | 61.3, 56.9, 57.2 |
| Upload p99, ms | 818, 796, 825 | 837, 838, 825 |
| Longest upload, ms | 6,091, 6,078, 3,781 | 3,721, 3,635, 3,777 |

The medians rose by 3% for gateway CPU, 9% for node CPU and 2% for p99. The host withheld 84 CPU seconds from the first run of 0.6.0.

## With two fsyncs for each append

The same workload. All runs passed, those of 26ab5880 with no exemption used.

| | 0.6.0 | 26ab5880 |
|---|--:|--:|
| Gateway CPU, s | 42.7, 42.2, 42.0 | 43.4, 43.4, 46.6 |
| Node CPU, s | 53.3, 48.7, 47.1 | 50.7, 53.4, 58.5 |
| Upload median, ms | 84, 77, 77 | 85, 85, 86 |
| Upload p99, ms | 816, 829, 855 | 830, 838, 824 |
| Longest upload, ms | 3,846, 3,688, 4,178 | 3,770, 3,711, 3,760 |

The medians rose by 3% for gateway CPU, 9% for node CPU and 10% for the median upload. The p99 did not change.

## Twelve nodes and thirty gateways

The same rates and wallets, with all 42 servers on that machine. A node was killed at 8 s, one paused at 18 s and a gateway killed at 27 s, each for 5 s.
All runs passed, those of 4186fb5b with no exemption used.

| | 0.6.0 | 4186fb5b |
|---|--:|--:|
| Gateway CPU, s | 170, 163, 159 | 184, 184, 183 |
| Node CPU, s | 126, 112, 110 | 129, 125, 122 |
| Upload p99, ms | 531, 568, 538 | 639, 624, 736 |
| Longest upload, ms | 1,591, 2,564, 3,451 | 4,215, 3,547, 3,703 |

The medians rose by 13% for gateway CPU, 12% for node CPU and 19% for p99.

## First copies and phones

`first-copies-100k.json` with 2 gateways and `phones.json` with 4, on the same kind of machine and without faults. All runs passed.

| CPU per new payment, us | 0.6.0 | 1722059c |
|---|--:|--:|
| First copies: gateways | 41.6, 40.4, 42.1 | 45.6, 41.5, 43.9 |
| First copies: nodes | 10.4, 9.6, 9.6 | 13.4, 11.1, 12.7 |
| Phones: gateways | 311, 280, 275 | 286, 293, 285 |
| Phones: nodes | 58.6, 58.8, 57.7 | 65.6, 62.9, 61.5 |

The median sum rose from 51.7 to 56.6 us for first copies (9%), mostly on the nodes, and from 339 to 352 us for phones (4%, within the range).
The p99 was 133 to 134 ms against 129 to 134 for first copies, and 144 to 146 against 145 to 147 for phones.

## The last build

The first workload with 50,000 payers and 5,000 payees. All runs passed, those of 5e10436a with no exemption used.

| | 0.6.0 | 5e10436a |
|---|--:|--:|
| Gateway CPU per new payment, us | 424, 469, 453 | 502, 458, 492 |
| Node CPU per new payment, us | 526, 555, 526 | 557, 546, 585 |
| Upload p99, ms | 829, 795, 845 | 869, 821, 825 |

The medians rose by 9% for gateway CPU and 6% for node CPU.
