# Open: a stolen server moves money

`stolen_gateway_moves_money`. Known from [the design of gateway roles](gateway-roles.md). No fix was attempted.

Nodes verify no signatures, so a public gateway's certificate suffices for a false allowance, payment or refund. This is outside the crash model.

A fix must make the leader verify both payments and the wallet's signed requests. With only the first, a thief issues an allowance for his
own key; with only the second, he forges payments. That needs new requests and a second verification of every payment, and the thief could
still sign false receipts. A part of it would gain nothing.
