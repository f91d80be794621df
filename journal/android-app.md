# The Android app, and keeping money loaded

No phone, emulator or Android runtime was available. So the design avoids whatever only a device could verify.

## Build

| Option | Finding | |
|---|---|---|
| Gradle and the Android SDK | A second build system, and an SDK that Maven cannot fetch | Not chosen |
| AndroidX, CameraX, Material | AARs with resources and manifests, which Maven cannot merge | Not chosen |
| aapt2, R8 and apksig from Maven, platform views | An APK of 1.4 MB | Chosen |

R8 shrinks but neither optimizes nor renames: nothing here can run its output.

Animal Sniffer checked only our modules. On whole libraries it reports code that no app reaches, so the build checks the final DEX against the API 26 signature.
It found 13 references: 2 of ours behind a version check, 10 of OkHttp's platform selection, and one exception that Jackson catches. None needed a change.

## The key

| Option | Finding | |
|---|---|---|
| Authentication for each signature | A seller signs an offer and an acknowledgement for each buyer, and a synchronization signs too. | Not chosen |
| `setUnlockedDeviceRequired` | Needs API 28, and stops a stall and the background work whenever the screen is off. | Not chosen |
| Valid for 12 hours after an unlock | The screen lock guards the app, and the key needs it once a day. | Chosen |

## One scan, with or without a radio

A request does not say whether its seller has a radio, and a web wallet has none. Waiting for the radio's offer would delay every such sale. So the app asks at once, and searches while the user
reads. If the offer is there at the tap, the sale goes over the radio. Otherwise it shows the QR code, and the radio still delivers the same reply if it finds her.

A wrong guess: the first adapter rationed scan starts, because a test's sixth purchase found no seller. The radio module already did that, and was the cause. The adapter's copy is gone, and a
purchase that falls back to a code now restarts its scan once instead of twice.

The first screenshots at 320x460 dp had the seller's code at 3 pixels a module, and unreadable with the largest font. The amount moved into the title bar, and the secondary buttons now scroll.
An old sale's page was as green as a new payment, and is now grey.

## Keeping an amount loaded

| Question | Options | Choice |
|---|---|---|
| When to top up | After every payment: one allowance and one unload for each sale, three ledger writes instead of one. At half: the phone is on average a quarter short. | When a tenth is missing |
| When to renew | Shortly before expiry: an outage could find an hour left. | At half the lifetime, 3.5 days by default |
| A balance that cannot fund a merge | Unloading first leaves nothing to spend if the signal ends in between. | A second allowance. Only a renewal unloads first, after the bank has refused the merge. |
| How to learn the balance | Assuming it, as an explicit top-up does, makes every synchronization of an empty account a refused write. | One more datagram, only when a load is due |

The costs are counted, not measured.
