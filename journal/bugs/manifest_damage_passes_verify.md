# Damage in `backup.json` passed `verify`

`manifest_damage_passes_verify` was found by an independent model, testing backups and restores. A flipped bit either failed the restore, or changed
`founding_shard_count`, so that repeated deposits were applied twice.

**Cause.** The manifest had no checksum, and `verify` never decoded the key rings.

**Fix.** `backup.checksum` covers the manifest. `verify` decodes the same rings as a restore. For older backups, the founding count is compared with a
sample of each shard's registrations.

**Test.** `BackupFaultTest.verify_damagedManifest_*` failed with the fix disabled. The reproduction was reported to fail on 0.6.0, and passed in one
run with the fix.

**Cost.** One more file, so the manifest keeps its format. Damage in the time or epoch of an older manifest stays undetected.
