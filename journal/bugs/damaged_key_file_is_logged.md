# A damaged key file was logged

`damaged_key_file_is_logged` was found by an independent model, testing the operator's tools. One invalid Base64 character put the rest of a wrapping
key into the gateway's log.

**Cause.** The JSON parser quotes the value in its message.

**Fix.** `KeyFiles` replaces any decoding error with one that names only the file, and drops the cause.

**Test.** `KeyFilesTest.readWrappingKey_*`, with three kinds of damage, failed with the fix disabled. The reproduction was reported to fail on 0.6.0,
and passed in one run with the fix.

**Cost.** The message no longer says where the damage is.
