# A name that was once revoked is shut out if it joins before the managers are restored

- **Found by:** a model testing recovery, as a lead. It was shown in a test.
- **How it shows:** A node or store server with an empty directory joins empty managers, and gets the generation 0. The backup then says that its name was revoked, so it is refused.
  Nothing is lost, and it can join again with an empty directory.
- **Open.** Two fixes were weighed, and neither was built. Managers that sign nothing until they are founded would hold up every member that is started before `bootstrap`.
  A member that joins again by itself when it is refused would undo a real revocation.
- **Test:** `TestAOnceRevokedNameCanJoinBeforeTheManagersAreRestored` is expected to fail. It also checks the remedy.
