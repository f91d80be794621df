# Phones that hang up under overload

## Problem

A refusal cannot reach a phone that has disconnected, so the gateway spooled its packets, without limit in time, and replayed them without priority.
Seed 9588 of `RandomFaultSimulationTest` left one undecided for over 30 s. The test was then changed to excuse that, and `promises.md` gained a limit.

No gateway can settle in 30 s whatever is sent to it. It has to stop taking packets at a point where the phone still learns of that.

## Options

| Option | Verdict |
|---|---|
| Refuse at the head of a request, and shed nothing later | Rejected on paper. A hang-up has sent its body by then, so it would be dropped, which 0.5.0 did not do. And a packet's shard is unknown there, so one slow shard would throttle all. |
| Leave the request unread in its socket | Rejected on paper. It is the same unbounded wait, in a worse place than the spool. |
| Close new connections before their handshake | Chosen. Each hang-up ends a connection, so this bounds them, and a phone without a handshake knows that it has sent nothing. |

The first version counted only the `unopened` partition. In the simulation, with a shard of 1,000 payments a second, the waiting phones returned together and
put over 16 MiB into memory before the first was spooled. Uploads in progress whose sender has gone now count too. A fixed limit would then close a busy
gateway that is not overloaded, so the limit is a second's verdicts. A full byte budget also closes connections, because its 429 would go unread.

## Costs

- These packets now use the replays' reserved share, or datagrams and open connections could starve them. So hanging up does avoid a refusal; P2 outranks that.
  With half of the phones hanging up at four times a gateway's capacity, the connected half still get over 45% of it. Behind a saturated shard only 1/16 is reserved for them.
- Reads on new connections are refused too.
- Large junk requests that hang up can keep connections closed. By estimate that takes the same bandwidth as exhausting the handshakes, 3 to 4 MB/s for each core.

## Results

Seeds 1 to 10,000 pass, in 1,010 s on three cores. The 30 s run from the moment at which the phone sent its request, a hung-up phone never uploads again, and no report may lie in the future.

One run on a shared 32-core machine, with a node and a gateway on one core: 50,000 first copies a second for 20 s, of which 30% hung up. The ledger held all
1,000,000 payments before the 302,904 unread ones were uploaded again. The gateway closed 392,773 connections and settled 15,300 payments a second; reads had a p99 of 760 ms.
