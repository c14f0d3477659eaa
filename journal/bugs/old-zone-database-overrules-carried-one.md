# A machine's older zone database changed a zone

Found by a model testing [the fix for missing databases](zone-arrives-with-offset-of-1970.md). Asia/Almaty left as +05:00 and arrived as +06:00.

Package time prefers the machine's files to the database in the program, and offers no way to ask for the latter. A `*time.Location` now carries a digest
of its rules, and the call fails if the receiver's differ. Each end walks the zone's changes for that. A time keeps its sender's offset instead.

Test: `TestAZoneWhoseRulesTheReceiverLacksDoesNotChange`.
