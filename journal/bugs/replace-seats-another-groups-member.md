# `replace` gave a healthy member's seat to a server of another group

- **How it showed:** Found by a model that read the code, and then in a test. A spare joined a new shard while `replace` had it copy another's state. When the
  copy ended it got that seat too, and the older shard was one short. Healing left it so, since the server answers the managers.
- **Cause:** The spare was checked to be empty only before the copy, which can take hours.
- **Fix:** It is checked again after the copy.
- **Tests:** `TestASuccessorThatJoinsAnotherGroupDuringItsCopyGetsNoSeat`.
