# An endless timeout failed other calls

- **Found by:** a model testing as a programmer.
- **How it showed:** After a call with a deadline centuries away, other calls on its connection expired on arrival.
- **Cause:** Its stamp overflowed, and was taken for the clocks' offset.
- **Fix:** A deadline more than 48 hours away has no stamp.
- **Cost:** None.
- **Test:** `TestAStampFollowsTheTimeLeft`.
