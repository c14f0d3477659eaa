# `OnGiveUp` dropped the fields that its version lacked

- **Found by:** a tester, which is a model. After a rollback, the older build gave up a charge of 4,200 cents, and the refund later ran with 0.
- **Cause:** The argument was decoded into the build's type and sent afresh, and the same transaction deleted the only record with the field.
- **Fix:** The stored bytes are copied, if the other kind has the same schema and is known to hold the same undeclared fields. Otherwise the task is replaced only if it hides nothing, and else is kept for the operator.
- **Test:** `TestATaskThatIsHandedOverKeepsWhatItsVersionDoesNotRead`.
