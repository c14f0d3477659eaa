# A second schema change in the first one's window reset a field

- **Found by:** a model testing schema changes on a real cluster.
- **How it showed:** A build that edited the serving type in place, and kept its conversion from the type before, was accepted. {40000 JPY} then read
  {40000 USD}.
- **Cause:** The check asked only whether some form of each record could be read. During the window the oldest form is always there.
- **Fix:** A build must know the form of the table's last writer, or go back to the first of that writer's forms that it knows. The catalog remembers
  the last declaration of a table that was dropped.
- **Cost:** Such a deploy is rejected. The catalog has two more fields, which a manager of v0.5.0 drops without harm.
- **Test:** `TestASecondChangeMustConvertFromTheFirst`, and `TestNoFieldIsLostOverRandomChainsOfSchemas`, which now draws edits in place, reverts,
  one-way steps and careless conversions. Without the rule it fails 21 of 1,000 chains.
- **Notes:** My first rule let any build go back to a form that the last writer knows. The model showed that such a build may read through a form in
  between, and lose a field. One thing stays as it is: a field that is removed and added again under a new schema is another field, so a rollback
  across both changes sees the first one's value.
