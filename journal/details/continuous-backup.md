# Continuous backup: the details

The manual had these passages until `c0075c3a`, and now gives only what a user must know of them. They are not kept up to date.

## Start it

| Target | Needs |
| --- | --- |
| A directory | To be mounted at the same path on every store server, spares included, and where you run the commands. Create it first, so that the servers' user can write it. Only that user can read the backup's files, so run the commands as that user or as root. To share them with the directory's group, give it the set-group-ID bit (`chmod g+s`) first. Nobody's umask changes that. |
| `https://HOST/BUCKET/PREFIX?region=REGION` | An S3-compatible service, and `PLACEWELL_S3_ACCESS_KEY` and `PLACEWELL_S3_SECRET_KEY` in each command's environment. The keys must allow put, get, list and delete. No other source of credentials is tried. |

The shipped systemd unit lets a store server write under `/mnt/backups`, if that exists when the server starts. For a directory elsewhere, add
`ReadWritePaths=DIR` under `[Service]` with `systemctl edit placewell-store`, and restart each server in turn.

The managers keep the secret key encrypted, and the store servers keep it only in memory. The backup itself is not encrypted, so use the target's
own encryption. A target belongs to one store of one cluster, and `backup start` refuses any other's.

The retention is a week unless you give one, or gave a longer one last time. Run `backup start` again to change it, the keys or the target. `placewell backup stop` ends the backup, and
deletes nothing. Only these commands and `shard forget` stop, move or shorten a backup. The shards remember your last order, and refuse any earlier one. The target remembers its retention, which holds even if the managers and the store both go back.

Each shard's leader ships its log once a second. It ships a *base*, which is a copy of its files, at the start, every 6 hours, and whenever the log since
the last base has the size of the shard. A base counts once all its files have been read back. It shares those of the last base that are unchanged and sound.
The backup goes on through changes of leader and replaced
servers, takes in a shard that is added, and ends for a removed one with its last slot. `shard remove` waits for that.

The store can be restored only to instants at which every shard had a base, and the shards' order is known. So an added shard gets no records until it has one. After a shard is restored,
reset, recovered or resumed, requests are refused until its new base is whole, which can take minutes for a large shard. `backup stop` ends that wait.
A target that is failing holds up neither, and the instants until the base then cannot be restored.

The target needs room for the log of the whole retention and for its bases. Each shard deletes what is older after its next base, so give the bucket no
rule of its own for expiry. The last instant that can be restored is never deleted, however long a shard is down. Nothing expires while the managers are down.

**The target does not hold the managers' state.** Keep these elsewhere:

- The credentials, above all `manager.json` and the operator's.
- A backup of the managers from after `backup start`. Without one, you need the program's binary and settings.
- The target's address and keys.

## Lost files

Each shard checks every second that the target has its last segment of log and its last notes, and every 5 s that it has its last base. It spends 1% of the time reading that base and
the log since. If any of these is lost, damaged or lastingly unreadable, the shard logs an error and ships a new base, and `status` shows a problem until then.

The first shard spends another 1% of the time listing the whole target, and each shard lists it after a new base. That finds the oldest instant, and any older base or log that has been deleted.
A bucket may charge for these reads and listings. Only `backup verify` finds an older file whose content is damaged, or an older note that is missing, so run it regularly.

A new base does not bring earlier instants back. So after any loss or damage, `status` and the dashboard keep the condition `backup_lost`, which names the times, and `placewell_backup_lost` is 1.
That lasts until those times have left the retention, or until you run `backup start` again.

## Restore the store

    placewell restore store TARGET [--at TIME] [--history NAME] [--replace] [--accept-data-loss] [--accept-reordering]

Every shard goes back to the same instant, in a new generation. No transaction is half there, and no write is there without
the writes that its request had read or made before it, in any module. The default is the latest instant that can be restored. A shard's time is that of most of its servers,
and `TIME` is by the shard that is furthest ahead. No write that was sent after `TIME` is there. If `TIME` cannot be restored, the command names the nearest instants that can.

| Flag | Is needed if |
| --- | --- |
| `--replace` | A shard has been written to. Its servers set their state aside, so they need room for both. |
| `--accept-data-loss` | Some writes after the instant were never backed up, as when a shard was lost or is not being backed up. The error names the shard. |
| `--accept-reordering` | You want an instant at which the shards' order is not known. |
| `--history NAME` | The target has several histories. |
| `--scratch DIR` | `$TMPDIR` has no room for one copy of the whole store. |

The command first fetches and checks all the shards, while the store goes on serving. So it refuses a damaged or incomplete backup before anything has
changed. It then stops the shards, waits for their last writes to reach the backup, and replaces them all at once. Run it near the store, on a host with
about two cores for each shard. Every store server must be running, empty or not. If the shards or their servers change while it fetches, it fails before it stops any.
The store gives the speed.

- **A key that was used after the instant does not run again.** Its retry is told `unknown`, as is that of every earlier key. Only a key that was never backed
  up reads as unused.
- **The floor of versions does not fall,** and the build is deployed again.
- **The shards may differ** from those of the backup, in number and in addresses. Records that change shards are restored more slowly.
- **The backup goes on,** and keeps the history that you left for the rest of the retention. So you can restore again to a later instant.

If the command is interrupted, run it again, with `--replace`. `status` says so until the next generation begins.
The managers log each run, and a later one takes over from it. So a command that was only suspended changes nothing when it wakes, and fails.

| The restore has | `shard resume`, `shard reset` and `recover` |
| --- | --- |
| Not begun to replace the shards | Cancel it. After `placewell shard resume --accept-data-loss` the shards serve as they were. |
| Begun to replace them | Are refused, since the shards may show two instants. Repeat the restore, or start every shard's servers empty. |

When the managers are lost too, restore them first. Restored managers go on with the backup. Unless the shards confirm
that their plan is the last, which needs a leader that has run since before the loss, nothing is deleted, and `status` asks for a new `backup start`. Run it at once if they do not know the present target, since a store server that restarts then ships nothing. After `--forget-shards` or `shard forget`,
that needs an empty target, so a rehearsal on other machines cannot write to the real one. Delete the former target yourself when you no longer need it.

## The order of the shards

If a client's request ends before it sends the next, a restore must not keep the second and lose the first, even if they have nothing else in common and went to two shards.
That holds only if the shards' clocks agree. So each shard's leader compares its clock with those of all the store servers every second, and logs the result. No request waits for that.

An instant is offered if every shard's clock then agreed with that of one and the same server. The order is then right for any two writes that are further apart than 10 ms plus a round trip between
the servers. Where the hosts' clocks agree more closely than that, so does the order. A store of one shard needs none of this.

| Event | Instants that are not offered |
| --- | --- |
| A leader changes, or a server, a zone or one shard is down. | None, if some store server runs throughout and the hosts' clocks are within 4 ms of one another. Otherwise, those of the gap. |
| A leader is replaced within about half a second of its election, as can happen in a quick rolling restart. | Those around its short term. |
| Every store server is down. | Those of the outage, in which nothing was written. |
| The leaders reach no server in common, or only by a round trip of over 50 ms. | All while that lasts. If it ends within a minute and the clocks still agree, they are offered after all. |
| A shard's clocks are set, or drift by over 0.1%. | Those until the shards agree again, which takes about a second after the clocks are steady. |

While no instant is offered, the backup goes on but its age grows, and `status` shows a problem after 10 s. `--accept-reordering` restores such an instant all the same.
Transactions are then still whole, and each write still has those that it depends on.

Instants never go back. If clocks were ahead and have been corrected, instants advance at half speed until the time of day has caught up, and `TIME` is ahead until then.
Releases before v0.9.0 logged no comparisons, so all the instants that they backed up are offered.

## Two clusters at one target

A restored cluster goes on with the backup of the lost one. So does a rehearsal without `--forget-shards`, or a clone from snapshots of the disks, if it can write
to the target. Nothing tells which of them is the real one, so each ships its own *history*, and a restore reads only one. Keep such copies away from the target all the same.

The target is *contested* once two histories have forked and both gone on. That includes a cluster that serves from old disks. Both backups go on, and neither is pruned.
Each cluster's `status` shows a problem until you run `backup start` with an empty target. Keep the former target for as long as you need its instants.

| The command | Reads |
| --- | --- |
| `restore store` or `restore table`, with managers that have seen every shard write to the target | Their own history, unless the target is contested or a later history has taken its place. They may have started from old snapshots, so the others are then offered too. |
| The same, with managers that were restored or may have gone back in time | The only history that could be theirs. After a rehearsal, or any earlier restore that their backup does not know of, there are several. |
| `backup verify` | The latest history, unless the target is contested. It lists any others. |

If that leaves a choice, the command changes nothing. It lists the histories, each with its name and the times from which and until which it was backed up. Repeat it with `--history NAME`.
A history gets a new name whenever its shards change.

A clone may also go on with the part of a shard that is down in the original. So each leader of the managers draws a random ID, and the shards note in the target under which ID they write.
An instant is offered only if all shards had reached it under the same leader, which keeps the shards of two clusters apart. It also means that a shard which is cut off from the managers through one of their elections
gives no later instant until it hears them again. If a clone has run every shard while all were down, the original's managers offer their own history beside the clone's.

The objects under `histories/` say which history each part of the backup is in. If one is damaged, the commands name it and need `--history`, and pruning fails.

## Bring one table back

    placewell restore table bookings TARGET --at 2027-01-08T15:04:05Z --as bookings-before

This writes the table's records, as they were at that instant, into a new table, while the program runs. Read it with `placewell export`, or declare
it in a release that repairs the live one, which is checked against the fields that the table had then. The command is safe to repeat, and refuses
a name that has any other record. Counters are not copied, nor are the fields that have been erased from the live table.
A later erasure is refused while the copy may hold that field. `placewell tables delete NAME` deletes a copy that no version declares any more. The indexes that a release declares for it are filled anew.
That check holds from before the first record is written. The copy fails if the store enters another generation.
It goes on through deploys, but one that declares the new table stops it for good, and the command then fails.

A conversion may have made an erased field from any other. So if some records are of an earlier schema than the erasure, the command
refuses until you name those fields, as in `--without Remark,Lines.Text`. It leaves them out too. Give `--without ""` if there are none.
