# Payments that were missing after a site's loss under overload

A run on 216 cores lost a site at 100% load, and failed check 7 for 89 payments. Settlement had ended at second 188, the reads began at second 359, and the payments settled
only when they were uploaded again, at second 488. So no overflow log was still draining them. No gateway logged a discard or a spool error.

## What the generators' files showed

151 payments were missing, in groups of one request's size. 62 had a recorded delivery: five hang-ups, all to gateways of the lost site, 1.5 to 2.5 s after the fault began,
which is when those gateways lost their links. The merge excused them, as P2's limit allows. The same fault at 40% load, without unseen refusals, left 25 such payments.

The other 89 had **no** recorded delivery. They were hang-ups at a refusing gateway, and a generator passed on only accepted attempts. The merge therefore could not excuse them,
whichever gateway had got them. They are probably of the same kind as the 62, but their gateways and times were never written, so that run cannot prove it.

## Changes

- A missing payment now carries its unseen refusals to the merge. A crash within 3 s or a lost disk excuses it, and nothing else does.
- One counted discard switched check 7 off for every refused hang-up. It now excuses one payment, also across generators.
- One shard's refusal excused the hang-ups of all shards at that gateway. Both checkers now use the refusal's scope.
- Check 7's wait restarted at any shrinking of the overflow logs. It now requires a replay of 1,000 packets a second.
- Reading the gateway found one loss that nothing counted: a complete upload that got 429 from the byte budget, while its client seemed connected. A phone that has lost its network
  seems so too. Those packets now go to the overflow log. The run above had no sign of a full byte budget.

## What the checkers still cannot see

A client cannot tell a refused hang-up from an admitted one, so an admitted one that is late beside refusals of its own shard passes. Only the simulation separates the two.
A refused hang-up under an expiring allowance may expire without a violation, however short the overload was.
