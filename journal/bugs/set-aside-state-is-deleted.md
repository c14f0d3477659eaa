# A timer deleted what could be the only copy

- **Found by:** a model reading what the manual admits.
- **How it showed:** By reading. A state that a replaced or restored server had set aside went after 7 days, or sooner for room.
- **Cause:** The rule preferred room for the next seat to a state that was probably not needed.
- **Fix:** The deletion is gone. A notice names each server that keeps a state.
- **Cost:** An operator must delete them. A spare whose disk they have filled takes no seat, and says so.
- **Tests:** `TestAStateIsReportedAndKeptHoweverOldItIs`, in place of the test that required the deletion.
