# A read after a Put hid a lost change

- **Found by:** a model testing [the check for lost changes](checking-read-hides-shared-value.md). All of 20 commits lacked a debit.
- **Cause:** A call's accesses had no order, so a read after its `Put` passed for a turn. And an `Update` was taken to give out only its result.
- **Fix:** A call says whether it wrote before it read. An `Update` counts against another goroutine's `Put`, unless that has read since.
- **Cost:** A `Put` of the result of another goroutine's `Update` is refused.
- **Test:** `TestAReadAfterAPutMakesNoTurn` was seen to fail, and passed 20 runs with the race detector on a loaded host.
