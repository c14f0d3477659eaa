# reused-address-joins-former-shard

- Found by: a model following up leads about the operator's tools.
- How it showed: a replica was replaced and stopped, and an empty server took its address. At the former shard's next
  election it joined that shard's group, and `shard add` said that it already held a shard.
- Cause: a replica kept the address of a stranger's hello until it next had no leader, however much later, and then greeted it. An
  empty replica takes its seat from the first envelope that it gets.
- Fix: a hello is answered within two ticks or not at all. A stranger that still runs sends another just as often.
- Cost: none.
- Test: `TestAFormerMemberIsGreetedOnlyJustAfterItsHello` (consensus).
