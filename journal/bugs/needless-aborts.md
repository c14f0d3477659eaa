# Open: two transactions abort with no conflict

- **Found by:** a model trying to break the fixes for deadlocks and sweeps.
- **A second take:** A transaction that holds part of a counter waits to take more, while an older one waits for it. It is aborted as deadlocked. By reading, the search for a cycle
  goes from the counter to each of its holders, the waiter included.
- **An empty update:** After a deploy has removed a field, an `Update` that changes nothing aborts the record's readers. It presumably rewrites the record in the new form.
- **Fix:** None has been tried. Nothing is lost, and a new attempt can succeed.
- **Test:** `TestASecondTakeIsNoDeadlock` is an expected failure. The update has none.
