# The second tap of a double tap pressed a key

`web_double_tap_reaches_keypad`. Found by a full CI run of 0.6.0 on a busy machine.

**Symptom.** `WebWalletScreensTest.sell_doubleTap_pressesNoKey` failed once: the second tap pressed ".", and 3.50 became .35.

**Cause.** All taps shared one shield element and one timer. The test installs a fake clock after the enrolment's last tap, and the fake
`clearTimeout` cannot cancel that tap's native timer, which then removed the shield of the next tap. A user could meet a second cause: the
interval ran from the event's time stamp, so a page that handled the first tap 500 ms late removed the shield at once. In Chromium, with
only this class loaded, each trigger removed the shield in 3 of 3 runs, and the control in none. Which one failed the CI run is inferred:
only the first applies under a paused clock.

**Fix.** Each tap has its own element and timer, which starts when the tap is handled. The shield then stayed in 9 of 9 runs. Counting from
the appearance of the next screen was not needed: until then, a tap hits the shield or the old screen.

**Test.** `tap-shield.test.js`; both cases failed before the fix. The browser test is unchanged.

**Cost.** None.
