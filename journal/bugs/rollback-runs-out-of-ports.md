# A rollback ran out of ports

- **Found by:** a model testing situations from public bug reports.
- **How it showed:** A program had 11 isolated modules, and one slow request on version 1. The rollback of version 2 was dropped, and the bad build went on serving.
- **Cause:** A node had 32 ports, which is enough for two versions of 16 processes.
- **Fix:** It has 128, for every version that may run and two that are closing. It still takes the lowest that is free.
- **Cost:** A firewall must let members reach more ports.
- **Test:** `TestEveryVersionOfAnIncidentHasItsPorts`.
