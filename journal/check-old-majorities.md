# A check of the hosts as witnesses, the fence and the clock in the mark

A model that wrote none of d62847b2, 62e047db and 94cee8f1 checked them at 24c07d81, on real processes. No ordinary event that it tried stopped a shard or made clients refuse a healthy one. It found two losses that the fixes still allow.

**What held.** Thirty of the 225 pairs in `TestServiceReturnsAfterEachPairOfOrdinaryEvents` passed. Service returned within 2.2 s in 28, and the other two were a lost zone with a power cut, which the test excuses.
The shards served after each of the following, and after a crash of their servers that followed most of them. The check there was that writes succeed.

- An emptied directory, `replace`, an address and directory that passed to another shard, `recover`, and `shard add`, `remove`, `reset` and `forget`.
- Two restores from a file, two from a continuous backup, and one of the managers alone.
- Four restores of everything in the same directories, two of them with `--forget-shards`, a new cluster there with the old credentials, and three runs of `placewell up`.
- On PostgreSQL under load, crashes of the primary, two failovers beside a dead or frozen store server, and a restore into a new database. Writes returned within 6 s.

A whole cluster was taken back to one copy up to three times. It stopped each time, and served after one `shard resume`. Old disks also stopped a shard when only its leader's host had lost its memory.

**The fence between store servers** holds when the managers reach the giving shard's leader. With that fence removed, the same script lost 12 of 30 records.

**What it found.**

- If the managers reach a shard's leader only through its followers, that leader has no fence. During a move it gave its slots to another shard's old majority, and 12 of 30 records were lost, which `status` reported (borrowed-reminder-skips-fence).
- Old volumes that are given as another `--dir` serve with no reboot, and 20 of 20 confirmed records read as absent. The cell in the host's memory is named by the directory, and the script passes without that (old-volumes-at-another-path-serve).

**The arguments.** The second find shows that the loss which remains for old disks was wider than the journal says, and that this part has a fix. By reading, the model found no flaw in the arguments for rebooted hosts, two groups of managers, a snapshot that keeps the clock, or the namesake standby. It read the first and the last only as this entry of the journal sums them up.

**Tests replaced.** There were none. The simulation's new clock is the old one while no time is lost.

**Leads, by reading.** Only the witnesses that first stop a shard raise its floor, so a later generation's witness could stop it again after a resume. Three tries did not show that. A restarted shard with a silent server may wait 2 s twice, since a round of questions without a doubt holds up the next.

**Not tried.** The other 195 pairs, members or builds of v0.9.0, a rehearsal beside a running cluster, transactions between shards across the fence, and a real snapshot of memory.
