# settings-lie-unencrypted

**Found by** reading the manual of v0.6.0, which admitted it. Passwords could be read from a manager's disk or backup, and a value of under four
bytes could show in an error.

**Fix.** The log holds settings under AES-GCM, with a key that is derived from the one in `manager.json`. They are sealed in place, so settings that
no key opens stay as bytes that no program accepts, and nothing can run with defaults by mistake. A restore under new credentials takes
`--former-credential`. A short value is hidden where it stands alone, so that 10 is left in `10.0.0.1`.

**Lost option.** Refusing to lead without the key was simpler, but a lost `manager.json` would then have cost the versions and the shard map too.

**Left.** What v0.6.0 wrote stays in the log's old files until they are trimmed, and in old backups. The changelog says to change those secrets.

**Tests.** `TestSettingsAreOnNoManagersDiskAndOutliveARestart`, `TestABackupsSettingsNeedItsCredential`, `TestAProgramsErrorsLoseTheValuesOfItsSettings`.
