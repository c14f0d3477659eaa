# An index lost records when a deploy changed a conversion

- **Found by:** a model, by reading. The manual forbade the change, and nothing refused it.
- **How it showed:** A build mended the conversion that computes an indexed field. The index went on serving, and lacked each unconverted record for good.
- **Cause:** The epoch went on, so the entries stayed where the earlier code had put them.
- **Fix:** While records may have a schema below the index's, each version has an epoch of its own, and ends the one before.
- **Cost:** Such an index refuses reads after each of those deploys, until it is filled. `SameSince` avoids that where the conversion leaves its fields alone.
- **Test:** `TestAnIndexIsRightOrRefusesWhenItsConversionChanges` failed before the fix.
