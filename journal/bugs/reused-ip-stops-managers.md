# No manager led once one had been given another's IP address

- **Found by:** a model that restarted managers as pods are restarted, with name servers that were 5 s late.
- **How it showed:** No manager led, long after the names were right.
- **Cause:** A connection that was opened under one manager's name reached another, which ignored its envelopes. It stayed open, so the name was never looked up again.
- **Fix:** [The greeting gives the name that was dialled](../identity.md), and a server with another name refuses it.
- **Cost:** None.
- **Test:** `TestAServerAnswersOnlyToItsOwnName` and `TestANodeLeavesAManagerThatAnswersUnderTheLeadersName`.
