# Two tests that failed now and then

**SeaweedFS did not start.** `TestPruningKeepsJustWhatTheRetentionNeeds` once waited 60 s for its server, whose output was not kept. The helper drew one of 1,000 blocks of ports at random.
Two servers with the same block remove each other's sockets in /tmp: of 150 that we started at once, 11 failed with the same message. The host also had a service on every address at a port in that range.
We cannot tell which of the two struck. The helper now claims its block, checks that its ports are free, and shows the server's output if the test fails.

Wrong guess: that the thread which had started the server had ended, since another test in that package ends a thread on purpose. That test runs alone.

**A manager refused to be upgraded.** `TestUpgradeRefusesRetiredMembers` waited for the line "every manager is upgraded" before it brought old members back. Managers of v0.6.0 had logged the same words to the same file,
so it did not wait at all. A manager that was still starting then found an old node running, and rightly refused. The three tests that wait for that line now require its release, and are otherwise the same.
