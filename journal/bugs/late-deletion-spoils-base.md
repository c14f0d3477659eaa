# late-deletion-spoils-base

**Found by** a model that read the code.

**Symptom.** A deletion that a bucket carries out late could remove a file which a later base had come to need. It was not seen in a cluster.

**Cause.** A file was named by its hash alone, so a name that had been deleted could be used again.

**Fix.** A base shares only the files of the last base, which pruning never deletes. Other files get the base's instant in their names. Pruning also leaves a segment alone that is still being written.

**Cost.** When the lead returns to a server, its files are uploaded again. Names stay bare hashes until a shard's servers all run v0.8.0.

**Test.** `TestADeletionThatLandsLateHarmsNoLaterBase`, `TestPruningKeepsTheBaseBeforeADamagedOneAndASegmentThatIsBeingWritten`.
