# The web wallet and the bank

Ordinary sales worked, but the phone's figures drifted from the bank's, and several screens said things that had stopped being
true. `docs/phones/wallet-rules.md` has the money rules. This entry has the decisions that are particular to a browser.

## Writes are stored, and screens show their state

A load was an action that held the app's one busy flag and reported through an error banner. That caused two faults: a hanging
load made Scan ignore codes, and the banner still said "Try again" after the background retry had succeeded.

| Option | Result |
|---|---|
| Clear the banner after a synchronization, and shorten the timeout | Each later network action would need the same care. |
| Treat an equal load within an hour as a retry | Right for a command. On a screen it swallows a deliberate second load. |
| Store the load, let synchronization send it, and render its state | Chosen. There is no retry button. An equal load is a retry only until the user has dismissed the outcome. |

Refunds work the same way, so they also work offline. The busy flag and the error now belong to one visit to a screen, and an
action returns its next route, which is dropped if the user has left.

## Records hold facts

A payment's state was assigned in four places. It is now derived, with its index keys, in the one function through which every
record is written. Refunds are rows keyed by payment and refund id, not a running sum. The statement merges shards, so a refund
can precede its payment, and rereading it after a restore must change nothing.

## Smaller decisions

| Problem | Rejected | Chosen |
|---|---|---|
| A double tap hits the next screen | Disabling each new screen for 500 ms delays a fast seller's first digit. | A transparent disc covers only the last tap's position, for the rest of 500 ms. |
| Buttons below the edge at 375x553 | Sizes for each screen | Only `main` scrolls, and the code and keypad take the remaining height. Every screenshot in the tests asserts that they are visible. |
| Connections cut early | Halving after a cut needs state between attempts. | Batches of 8 that double to 64. 200 sales and their statement take 7 attempts with a cut after 50 kB, and 32 after 15 kB. |
| Updates | `skipWaiting` at installation could give a loading 0.4.0 page modules of two releases. | The page asks for it on the home screen. |
| Firefox and WebKit | Playwright's own builds are not in Debian. | Selenium's remote driver, with geckodriver and WebKitWebDriver. |

## Wrong guesses and costs

- I expected a hanging load never to affect loaded money. The browser test showed otherwise: with 50.00 loaded and a balance of
  50.00, a merging load of 5.00 must unload first, and leaves nothing to spend until its answer arrives. An atomic exchange at
  the bank would not help, because after a lost answer the phone could not spend the old allowance either. The home screen now
  says what is on its way.
- An earlier rule counted any new payment of the right amount for the sale, so that retyping a price would not charge twice. It
  also made an old reply green. The "Different sale" screen now gives the code's time and offers the refund.
- `localStorage` is a weak place for the counter that guards unloading. It catches a database that was rolled back alone, not a
  restored profile. A browser offers nothing better.
- WebKit did not scan at first, and both causes were in the test: WebKitGTK repeats the first frame of a canvas stream, and its
  driver cuts off an element's screenshot. Firefox's WebDriver refresh bypasses the service worker.

## Do the tests find faults?

The property test runs 30 histories of up to 120 steps against an in-memory bank, with crashes before and after any commit or
request. Six faults were inserted one at a time:

| Fault | First failing history | Shared scenarios |
|---|---|---|
| No automatic refund | 1 | fail |
| Unscanned payments are ignored | 3 | fail |
| A new refund id at each attempt | 1 | fail |
| A declined payment is accepted at the next scan | 1 | fail |
| The reply's request is compared before the stored decision | 1 | fail |
| A refunded, unscanned payment pays a sale | none | fail |

## The order of sales

A browser test that opens the latest sale failed only on an idle machine. Sales are sorted by the estimate of the bank's time, which each
synchronization resets to the time of a shard's last log entry. That lags by up to a tick (1 s) plus the network's delay, so a sale
could sort before the previous one. An injected lag of 10 s reproduced it, and stays in the test.

A monotonic estimate was rejected, because expiry uses it too, and a late estimate refuses valid money. A sequence number needs a migration and
a second index. Instead a new payment or request is dated at least 1 ms after the latest stored one within the clock tolerance. Signed times
are unchanged.
