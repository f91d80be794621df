# The web wallet's wrong funds, notices and navigation

Found by an independent model, testing 0.7.0 in Chromium.

| Symptom | Fix | Test |
|---|---|---|
| After a restore that lost a key replacement, the new phone showed a wrong remainder | An epoch resets other keys' usage, which a locked-out phone cannot read again. So it hides those allowances, as the Java wallet does. | `funds.test.js` |
| It kept saying that the bank may have lost a load | The mark is cleared when the bank's status has the allowance. | `funds.test.js` |
| "Ready to spend" with only the serial for unloading left | Home asks for a free serial, as paying does and as the Java wallet's summary did. | `funds.test.js` |
| "Ready to spend" on a locked-out phone | The card reads "Cannot be spent", with the reason. | `WebWalletNavigationTest` |
| A rejected sale left no notice | Home shows it until it is opened. | `WebWalletResultsTest` |
| Pay warned of a second payment after a refund | It warns only if the first still has a net amount. | `WebWalletResultsTest` |
| History lost its scroll position | "Show more" keeps it, and Back from a payment returns to it. | `WebWalletNavigationTest` |
| The console's statement lost it too, and its loaded pages | Back and Forward show the saved lookup, with its age, at its scroll position. | `ConsoleTest` |
| `/wallet` did not open offline | A second service worker repeats the redirect. Widening the first one's scope would have needed a new registration and download on every phone. | `WebWalletNavigationTest` |
