# A task that followed a large cancellation ran half a minute late

- **Found by:** a tester, which is a model, before keyed tasks were released.
- **Cause:** Each claim deletes a page of cancelled tasks, and leaves the next as a head that is due from then on. A poll kept the time at which it began, so it missed that head, and about two pages went in each 100 ms.
- **Fix:** After a claim that only deleted, the poll reads the shard's time again and goes on. The new task still waits for the deletions. Letting it pass them would leave rows that nothing deletes while it is not due, and a cancellation is how a full disk gets room.
- **Test:** `TestOnePollDeletesAllTheCancelledTasksOfALine`.
