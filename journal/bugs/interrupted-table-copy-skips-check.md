# No deploy was checked against an interrupted `restore table`

- **Found by:** a model testing recoveries and upgrades.
- **How it showed:** The command was killed after some hundred records. A release that gave one of the table's fields another type was accepted, and
  its reads failed.
- **Cause:** The managers were told of the table's fields and schemas only after its last record.
- **Fix:** The command reads the backup's records first, and the managers log their fields and schemas with the first permit. Until the copy has
  ended, a survey of the table cannot narrow that claim.
- **Cost:** One more pass over the table on the local disk. A copy that is never finished keeps its claim, even for schemas of which it wrote no
  record.
- **Test:** `TestADeployIsCheckedAgainstACopyThatHasNotEnded`.
