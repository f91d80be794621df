# The web wallet

Goal: a wallet for any phone that needs only a JDK to build. It was written from `docs/integration/protocol.md`, `docs/integration/api.md` and the test
vectors, without opening the Java protocol or wallet sources, so that it would also test the document. Figures are from a shared
32-core machine at a load average of about 55.

## What the protocol document lacked

No byte was wrong: the packet and the reply matched the vectors on the first run, and the first exchange with the Java wallet
settled in both directions. The gaps were rules, and are now in the document.

| Gap | What goes wrong without it |
|---|---|
| Status 1 may answer any stored request, and status 2 is a repeat | A customer keeps a 1.00 reply and shows it for a 20.00 sale, or shows one twice, and the seller sees success. |
| Which certificate's `not_after` is checked | The payer chooses the proof's `signing_key`, so the check must use the allowance's key id. |
| "Items are independent" of bundles | A verdict scanned before the bundle with its certificate is dropped. |
| Any other 4xx was a definite answer | A proxy's 408 discards a load that succeeded, and its allowance can never be spent. |
| `retired` against a receipt; a verdict that precedes the reply | A receipt is overwritten, or a sale stays pending beside its receipt. |
| A proof that decrypts but does not decode; a revoked sealing key | Undefined |
| "Her time"; `i64` in a double; the end of paging; restored copies | Undefined, or only on other pages |

My first rule for the first row was too strict: success only on the current request. A seller who types the same price again
after a failed scan was then told that it was still due, and would have charged twice. The rule now compares amounts.

## The Java wallet against the completed document

A review of the Java wallet against each rule found these faults. Each now has a test.

| Fault | Fix |
|---|---|
| `accept` exited with 0 for a repeated or cheaper reply, and the manual told apps to deliver on status 1 or 2. | `Acceptance.evaluateSale`. The command compares with the latest request's amount by default, because an option alone would leave the default unsafe. |
| A rejection that the payee already carried was applied only at her next contact, so `accept` showed success. | Carried verdicts are applied in the transaction that accepts. |
| The payer discarded the request's key certificate, so could not verify a receipt under that newer key. | It is stored with the payment. |
| Paying a request that reused the id of the payer's own open request gave that sale the status `request_already_paid`. | The payer refuses it. |
| A relay that held `retired` ignored a later receipt. | A final verdict replaces it. |
| A receipt for a declined payment stayed in the relay and never reached the wallet. | The command offers the wallet every carried verdict. |

## Libraries

| Need | Tried | Chosen |
|---|---|---|
| Templates, IndexedDB | WebJars of lit-html and idb | Both resolved. |
| HPKE | The WebJar of hpke-js did not resolve. | RFC 9180 composed from WebCrypto in about 110 lines; a property test compares it with hpke-js. |
| QR codes | The WebJars of qr, jsqr, qrcode-generator and zxing-js did not resolve. npm would make the build need Node. | Java ZXing, compiled by TeaVM: 59 kB of the app's 124 kB compressed. The module builds alone in 10 s. |

ZXing 3.5.3 and 3.5.4 call `Charset.isSupported`, which TeaVM 0.16 lacks, so the module uses 3.4.1.

## Perfect QR codes that do not scan

A reply is a code of 97 x 97 modules. Of 320 noise-free images (40 random texts of that length, 8 mask patterns each), ZXing failed
to read 16. A static code would therefore fail about 1 sale in 20, after the customer had paid. No text failed under all masks, so
the display changes the mask every second. The platform's `BarcodeDetector` is tried first where it exists; no test covers it.

A terminal cannot animate its output, so `--qr` prints the first mask that ZXing locates and decodes at 2, 3 and 4 pixels a module.
Its earlier test missed the fault because the `PURE_BARCODE` hint skips the detector. The search takes 4 ms on average, and 74 ms
in a new JVM.

| Unreadable of 400 random replies, by pixels a module | 3 | 4 | 5 | 6 | 8 |
|---|---|---|---|---|---|
| The standard's mask | 14 | 18 | 19 | 19 | 19 |
| The verified mask | 0 | 0 | 0 | 0 | 0 |

## One serial, two tabs

The protocol asks for one transaction around "read the serial, sign, write". An IndexedDB transaction ends when it awaits
WebCrypto, so a Web Lock isolates the sequence and one transaction holds its writes. A unique index on the serial is a second
check. The test delays each signature by 500 ms and pays in two tabs at once; with the lock and the index removed it fails.

| Step in Chromium, 50 payments, durable write included | Median | Maximum |
|---|---|---|
| Request | 9 ms | 15 ms |
| Pay | 17 ms | 40 ms |
| Accept | 19 ms | 39 ms |

## The demo's links

A browser refuses a service worker behind a certificate warning. Installing the demo's authority is invasive, and a plain HTTP
listener on the gateway would be a switch that production must never use. So the demo forwards a loopback port to the TLS
listener. Each port is its own origin, which also lets one browser hold both wallets.

## Found by looking at the screens

- `navigator.onLine` was true after an offline reload, so the header showed an error instead of "Offline". It now also uses the
  last call's result.
- A normal pending payment had the colour and the symbol of a warning.
- `autofocus` works once for each page load, so a hardware keyboard did nothing from the second amount on.
