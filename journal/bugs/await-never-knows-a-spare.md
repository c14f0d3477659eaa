# `await` never knew a spare

- **Found by:** a model testing the upgrade.
- **How it showed:** The manual's loop for restarting a fleet stalled at a spare, with "no machine, manager or store server is called ADDRESS". v0.7.0 did the same.
- **Cause:** `await` looked only at machines and seated replicas, while `restartable` also accepts the servers that have no seat.
- **Fix:** A server with no seat is at work once the managers list it as a spare. Otherwise `await` says whether it is silent or unused. An unused one does not pass, since its seat may just have gone to a server that is still copying.
- **Cost:** None. The command of v0.7.0 still stalls there, so the upgrade's steps say not to await a spare with it.
- **Test:** `TestAwaitSaysWhyAServerIsNoSpare` and `TestASpareIsAtWorkOnlyWhileItAnswers`.
