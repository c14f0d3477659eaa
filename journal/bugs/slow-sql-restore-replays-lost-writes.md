# A slow restore with SQL that leaves newer rows replays answers for lost writes (open)

- **Found by** a model testing the store. It is a regression of 8c44c80.
- **How it shows:** only the rows that differ from a copy are put back, newer rows stay, and the table is locked for over 2 s. Retries of the
  requests since the copy are told `done`, although their writes are gone.
- **Cause:** the origin row is unchanged and every server has been away, so each calls the roll. `CheckHistory` then takes none for the first to
  meet the loss, and the time does not pass the newer answers, so they are not trimmed.
- **Why it is open:** no fix was tried, for lack of time. Undoing 8c44c80 would let a late server expire new keys after an ordinary restore,
  which runs requests twice and is worse.
- **Lead:** trim the records that are dated after the restored head, without moving the time.
- **Test:** `TestASlowRestoreThatLeavesNewerRowsEndsTheirAnswers` expects the failure.
