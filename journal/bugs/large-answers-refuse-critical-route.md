# A sheddable route's large answers had a critical route refused

- **Found by:** a tester, which is a model. No release had it.
- **How it showed:** While 300 clients asked a `Sheddable` keyed route for answers of 400 kB, a third of a `Critical` route's requests were refused. Their answers had 2 bytes.
- **Cause:** A long wait for [room for large values](../busy-store.md) made the gateway refuse all new keys on that shard, whatever their priority. A small write needs none of that room.
- **Fix:** Such a wait stops only the priority of the write that waited, and lower ones. An answer is now stored with its route's priority. A longer threshold for each priority would not do, since a burst can pass any threshold.
- **What is left:** Small requests are still refused beside large writes of the same priority, or of a higher one. The line itself is in order of arrival. A full window of 512 operations, or a shard that says that it is busy, stops every priority.
- **Tests:** `TestAWaitForRoomRefusesNoHigherPriority` and `TestAnAnswerIsStoredWithThePriorityOfItsRoute`.
