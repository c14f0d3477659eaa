# A bad binary serves on if its release sets a text that only it accepts

- **Found by:** a tester, which is a model. v0.9.0 does the same.
- **How it shows:** Secrets are not apart. A release replaces a text, such as an engine's name, with one that only its binary accepts, and that binary is judged bad. The rollback cannot start, so the release serves until `placewell rollback VERSION --with-settings`.
- **Cause:** The replaced text may be a revoked key, so the earlier binary gets the new file. The check before the cut takes for granted that it accepts any text.
- **Not fixed.** The serving binary could check the new file before the cut, and the deploy could be [refused like the others](../secrets-apart.md#refusing-the-deploy). A file with `secrets = "apart"` is not affected.
- **Test:** `TestABadBinaryDoesNotServeOnWithATextThatOnlyItAccepts`, an expected failure.
