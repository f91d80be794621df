# Sealing tickets

## Problem

Opening an HPKE packet costs an X25519 multiplication: 27 to 52 us of a gateway whose whole budget is about 20 us a payment. A
wallet is online when it gets an allowance, so the bank can hand it one symmetric key for each serial.

All times are thread CPU time on a shared AMD EPYC under a load average of 40 to 80, as the best of 60 or 80 rounds. Ranges are over
three runs; the spread is the machine's.

## AES-GCM with a new key for each packet

| Provider, one run | Valid packet | Allocated | Wrong tag |
|---|--:|--:|--:|
| JDK 17 | 2.31 us | 2,408 B | 6.1 us |
| Corretto | 1.23 us | 176 B | 8.8 us |
| Conscrypt | 1.10 us | 272 B | 6.3 us |

The JDK's intrinsics lose to a native call when the key changes with each packet. Corretto stays: it is already the HPKE cipher,
and Conscrypt's lead is within the noise. The two single blocks under fixed keys use the JDK, with ciphers kept for each thread.

Every provider reports a wrong tag with an exception. Serials have at most 53 bits, so a decrypted ticket id has 11 zero bits, and
testing them refuses 2,047 of 2,048 random packets before AES-GCM. Whoever copies a real ticket id still causes the exception.

| Step | Time | Allocated |
|---|--:|--:|
| Open with HPKE, and the payment id | 27-52 us | 2.7 kB |
| The same with a ticket | 1.0-1.8 us | 0.8 kB |
| That, the signed digest and the payee's MAC | 1.5-2.6 us | 1.4 kB |
| Refuse a random ticket id | 0.3-0.4 us | 0.1 kB |
| Refuse a wrong tag under a real ticket id | 7-10 us | 1.3 kB |
| Read the payer from the ticket id | 0.07-0.08 us | 0 |

## The reply

It must not exceed the 764 bytes of an HPKE reply, with a path of up to 192 bytes. Omitting the wallet, id and key that the
allowance shares with the payment, and the sealing key's certificate, leaves a reply with two bank signatures 64 bytes too long.
So the signature on the root covers the allowance too and replaces its own: 700 bytes for 200 serials, and exactly 764 for 4,096.
The payee also verifies one signature instead of two. The plain signed allowance is still issued, for HPKE and earlier wallets.

The payer computes the hint, which costs one more verification: a median of 5.7 ms an exchange against 4.0 ms in Java. WebCrypto
does not expose R, and a curve library would be several more modules for a page that has no bundler. Its 60 lines of `BigInt`
arithmetic see public values only, take 1.9 ms in Node, and are tested against OpenSSL. In Node, an exchange took the web wallet's
payer 11 to 14 ms of CPU time and its payee 12 to 18 ms, against 13 and 19 ms with HPKE.

## Issue

An allowance of 200 serials takes 65-91 us to sign and encode instead of 14-16 us, so a ticket costs 0.25 to 0.4 us, and two
payments repay a book. Each of the 400 hashes has 50 bytes of input, which is one block of SHA-256. The response grows from 621 to
9,266 bytes in base64url; hexadecimal would make it 13.6 kB. Lists of allowances carry no tickets.

## The default for new and upgraded banks

A file from `offpay init` would have to be copied to each added gateway and through each restore. The key ring already is, and its
`protocol_version` was unused, so a new bank's ring has version 2, and the first policy follows from that. In an older bank each
upgraded gateway writes one cluster document, and the setting waits for all of them. Calling the other gateways instead would need
a route between them, and all of them up. A policy update without the field leaves it unchanged, or a client of 0.4.0 would turn
tickets off by reading and writing the policy.

## The load generator

Signing with the library and then computing the hint takes 240-330 us, or 40 to 55 CPU minutes for 10 million packets.
`BulkSigner` derives each nonce from the previous one with one doubling and one addition, and shares the inversions among 256
signatures: 4.3-5.6 us, with the parity known. A pool of repeated nonces would be faster, but repeated points are not what a batch
verifier meets. The generator keeps only the tickets of planned payments; all of them would be 2.5 GB.
