# An index lacked the records that `restore table` copied after its fill

- **Found by:** a model, by reading. The command warned of it, but only if it ran to its end.
- **How it showed:** A release that indexes the new table was deployed during the copy. Its index served, and lacked the later records.
- **Cause:** A fill begins once the floor refuses every writer that lacks the index. The copy wrote as no version, which no floor refuses.
- **Fix:** The copy writes as the serving version. The managers permit that only while no admitted version declares the table. When the floor refuses
  the copy, it asks again, so it goes on through any other deploy.
- **Not chosen:** Refusing the deploy. That needs a lease for a command that may be killed or paused, and then a fence as well.
- **Cost:** The command needs a version that serves. A deploy that declares the table leaves the copy incomplete, and the command fails and says so.
- **Tests:** `TestATableIsCopiedOnlyUnderAVersionThatGoesBeforeItsIndexesAreFilled`, `TestATablesCopyGoesOnAfterADeployOnlyIfItIsPermittedAgain`.
