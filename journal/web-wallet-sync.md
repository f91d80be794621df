# The web wallet's use of the sync message

## Problem

A synchronization sent six requests in turn (keys, packets, allowances, deny list, statement, balance), and a load four more. One
silent gateway held it for the whole timeout of 30 s.

## Result

Requests, counted in `sync-session.test.js`; the first two rows also in Chromium against a cluster.

| Case | Requests |
|---|---|
| A buyer, or a seller with up to 8 new sales | 1 |
| A load | 2; 3 if it absorbs an earlier allowance, whose unload is signed only once the new one has arrived |
| 99 sales | 3 after opening the app, 1 after earlier answers |
| A refund | 3; the last reads the balance |
| An owner's first sale from an added device | 2, and 1 from then on |

## Decisions

**Batch size.** The Java wallet starts at 256 and divides by 4 after a cut. `fetch` reports a cut and a lack of signal as the same
`TypeError`, so that rule would shrink the batch whenever the phone is offline, and 200 sales would make no progress in their first
attempt on a link that is cut after 15 kB. The batch starts at 8 instead, grows eightfold with each answer, and returns to 8 after a failure.

**Names.** A sync response has no device names, and the owner's phone needs one to take a sale for that of an added device: a payer chooses
the request id. Reading every page with `GET` would have kept two requests for each seller. The phone fetches a page again only if it has a
sale from an unknown device id, and stores the name, which never changes.

**Balance.** Verdicts can arrive without a balance, from a relay or beside a section that timed out. Adding the receipt's amount would be
wrong if the balance already counted it, and times of different shards cannot decide that. Such a receipt marks the stored balance as a
lower bound, in the same transaction.

**A silent gateway.** A page has one origin, so it cannot choose a gateway. A shorter timeout would fail on slow links. A second request
beside the first needs another HTTP/1.1 connection, which a load balancer routes anew.

**A wrong guess.** Reading the status before repeating an unanswered load lists that load's allowance first, and it would show as loaded on
another phone. Unknown allowances are ignored until the load has its answer.
