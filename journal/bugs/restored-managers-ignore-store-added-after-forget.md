# Restored managers ignored a store that was added after a forget

- **Found by:** a model trying to break the fixes.
- **How it showed:** Managers restored from a backup taken just after `shard forget` never learned of the next store from the nodes.
- **Cause:** Once any store had been given up, every map that a node reported was ignored.
- **Fix:** Only maps of the generation that was given up, or an earlier one, are ignored. A restore that forgets the stores gives up later ones too.
- **Cost:** None.
- **Test:** `TestManagersFromJustAfterAForgetLearnOfTheNextStore`.
