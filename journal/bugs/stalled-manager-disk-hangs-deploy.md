# stalled-manager-disk-hangs-deploy

**Found by** a model testing the managers. With the leading manager's syncs stalled, `deploy` printed nothing for 100 s.

**Cause.** A leader with nothing to log did not know of the stall, and the upload stayed with it after it had lost the lead.

**Fix.** Each replica syncs a file of one byte every 2 s, and gives way if that takes 5 s. The command asks each second whether its manager still leads, and otherwise starts again with the new leader. Timing the binary's own sync would have deposed healthy leaders for large binaries.

**Cost.** One small sync every 2 s on each manager and embedded store server.

**Test.** `TestAnIdleLeaderWhoseSyncsStallGivesWay` and `TestAnUploadThatHangsFollowsTheLead`.
