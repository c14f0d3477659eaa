# A zone arrived with its offset of 1970

Found by a model testing situations from public bug reports. On a machine without a zone database, Asia/Singapore arrived as +07:30.

A `*time.Location` travelled as its name and its offset at the epoch, and the receiver fell back to that offset. Every program now links `time/tzdata`,
which adds about 450 KB to it. A location whose name no database has fails the call, locally too.

Tests: `TestEveryProgramCarriesTheZoneDatabase` and `TestAZoneThatNoDatabaseHasIsRefused`.
