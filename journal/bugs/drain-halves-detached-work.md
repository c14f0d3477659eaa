# A drain closed a module under its detached goroutines

- **Found by:** a model testing rollouts.
- **How it showed:** A goroutine charged an order and booked it 5 s later, in a file that its module closed. A drain or a SIGTERM left 23 of 203 orders charged and not booked.
- **Cause:** Only a rollout waited for such goroutines before `Close`. A stopping process waited after it, a move did not wait, and neither did `go run`.
- **Fix:** The wait is part of every replica's end, so no way of closing can skip it. A goroutine that has not begun by then is refused its first step. A stopping process also waits first with all its modules open, and a process that is replaced gets as long as any other.
- **Cost:** A module with such goroutines leaves up to 30 s later. Looking for them stops its process briefly, for at most a tenth of that time, although the process may be serving other modules. A sick process whose `Close` hangs is killed after 120 s, and not 10.
- **Tests:** `TestNoWayOfClosingAModuleHalvesItsDetachedWork` and `TestDetachedWorkDoesNotBeginInAClosedModule`.
