# A bad release whose secrets are not apart waits for an operator

- **Found by:** a model reading [the journal on secrets](../secrets-apart.md#files-that-still-hold-keys). Most of it has been fixed.
- **How it shows:** A release changes the binary, a text and another setting. It also removes a setting, or adds one inside braces or a list. It is judged bad and goes on serving, with the notice `bad_release_serves`. v0.8.0 rolled it back.
- **Cause:** The earlier file may revive a rotated key. The serving file lacks a setting of the earlier binary, or has one that cannot be cut out as a line.
- **Fix:** [Such a deploy is refused](../secrets-apart.md#refusing-the-deploy) until the serving file begins with `secrets = "apart"`, and is then rolled back like any other.
- **Left:** A bad deploy of the same binary that changes only texts still waits, since it may be the rotation of a key. So does a bad binary whose texts [the earlier one rejects](rollback-keeps-text-that-earlier-binary-rejects.md).
- **Test:** `TestABadReleaseThatRotatesAKeyAndReshapesItsSettingsIsRolledBack`.
