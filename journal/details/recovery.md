# Backups and recovery: the details

The manual had these passages until `c0075c3a`, and now gives only what a user must know of them. They are not kept up to date.

## Back up

    placewell backup managers managers.zip     # after each deploy, revoke, and shard add, remove, move, replace or forget
    placewell backup store store.backup

If the store holds the only copy of your data, give it a continuous backup, which loses only seconds and restores far faster. Use `backup store` for
PostgreSQL shards, a change of engine, and small stores.

The managers' backup holds versions, binaries, placement, the shard map and the settings, which are encrypted under `manager.json`. It holds no credentials. The two
backups need not be of the same age.

A store backup shows all shards at one instant, and is taken while they serve. Every shard must be up. Each shard pauses its writes for one round
trip to the `backup` command, so run the command on a host near the store. Until the backup ends, each shard needs extra disk space for the
records that change meanwhile.

A failed backup leaves the file as it was. A backup with no records or no versions never replaces a larger file. If the file is a link, its target is replaced.

## What a group survives

The managers form one Raft group, and so does each shard of the embedded store. `placewell status` shows each member and what it waits for,
even when there is no leader.

| What happened | Result |
| --- | --- |
| A minority is down, or returns with empty or old disks. | The group serves, and loses nothing. |
| A minority is down, and one more member's process crashes or is stopped with SIGTERM. | The group pauses, and serves as soon as that member is back, within 10 minutes. After SIGTERM, its host may reboot meanwhile. |
| A member's process crashes or stops, and a minority dies at the same time or before it is back. | If the member is back within 8 s, the group serves 10 s later. Otherwise it waits for the minority. |
| A minority is down, and one more member's host loses power. | It serves again once that member and the minority are back, and loses nothing. |
| The hosts of a majority reboot at once. | It serves again once **every** member is back, and loses nothing. A shard also waits up to a lease for machines that fell silent with it. |
| One of them never returns, or most disks are empty. | It waits for `placewell recover`. |
| A majority returns with old disks. | The group goes on from the longest log among the members that those disks list. A shard that then lacks writes stops. |

A restarted replica cannot know whether its disk is an old copy, such as a restored snapshot. So it counts toward no majority until a majority of the others has
admitted it, and it has caught up.

A replica is spared that if it can prove that its disk is the latest. While it runs, it holds a token from each peer that answers. It keeps the tokens, with the position of its log, in its host's memory, and stores
them on disk when it is stopped with SIGTERM. After a restart with that same log, it counts once one peer has accepted its token back, or two in a group of five. A peer accepts a token only if no other copy of the
replica has counted since, and only if its own host has not rebooted. In a group of five or seven, that peer must itself count.

## Replace a manager or a store replica

If a member's log is damaged or its disk is lost, start it with an empty directory at the same address, and it catches up by itself.

A member that stays down is replaced from a spare, if there is one. To move a member to a new address yourself, start a spare there, or an
empty server whose `--managers` or `--replicas` lists the group with the new address in place of the old. Then run this command, and stop the old
server. If it runs on, it sets its state aside and becomes a spare.

    placewell replace 10.0.0.1:7400 10.0.0.4:7400

For a PostgreSQL shard, start the new server with the same `--postgres` database.

Nodes, store servers and the `placewell` command learn a manager's new address by themselves.
To change the size of a group, back it up and restore it.

A member that runs keeps its seat until the new one has copied the state, so leave it running until the command ends. If another member of three dies
meanwhile, the group goes on by itself, as long as two disks can agree:

| The old member | Another member dies | The group |
| --- | --- | --- |
| Runs | While the state is copied | Serves throughout. The `replace` waits until the dead member is back or replaced. |
| Runs | Later | Serves once the new member has the log that was written during its copy. |
| Is dead | After the seat has moved, which takes under a second | Serves once the new member has caught up. |
| Is dead | Before that | Has no majority. Start an empty replica at the second member's address, and run `recover` if `status` asks for it. |

Until every other member has learnt of the move, the old member's disk is still one of the group's, so do not erase it or put an older copy back.

## Recover a lost majority

Without a majority of managers, nodes refuse every request once their leases end. If the lost managers can return with their disks, start all
of them, and nothing is lost. Otherwise stop them for good, and choose one of these:

- Run `placewell backup managers FILE --from SURVIVOR`, which needs no leader, and restore the managers.
- Run `placewell recover LOST... --accept-data-loss`. If the lost members are a majority, first start empty ones at their addresses.

Either way, the managers may have forgotten the latest rollout. So they deploy the last build that they know as a new version, and service
returns at that version's cut. Its number must be above every earlier one, so it is taken from the date, and the managers' clocks must be about
right. **Check in `placewell history` that the build you expect is serving.** A binary that no manager or node still holds must be deployed again
before `rollback` or `backup` can use it.

The managers may also have forgotten how far each shard had come. So a shard that has restarted too, as in a power cut, waits for `placewell shard vouch`.

Nodes, store servers and the `placewell` command remember a recovery of the managers, and refuse any leader whose log lacks it. If every manager's
disk goes back to before one, restore the managers.
A member that `recover` left out takes no part if it returns with commits that were given up, and `status` says to start it empty.

`recover` refuses while a member that was replaced runs with its old disk, and names it. Stop that one first. If the members' lists
disagree about one that does not answer, `recover` cannot tell who replaced whom. Wait for that member, or name it as lost too.

A member that is left out may still be running, so `recover` waits until any token that it gave has expired. That takes 10 s from the survivors' start. It takes up to 12.5 minutes if a survivor has restarted, and
the member that is left out was the only one that it still heard. `status` then gives the time to go, and you run `recover` again when that has passed. There is no wait for a member at whose address you have started an empty replica.

`recover` also brings back a shard, in a new generation. The shard may lose its latest writes and idempotency keys. If another
shard does not answer, the recovered one stays stopped. Recover the other too, or bring it back and run `placewell shard resume --accept-data-loss`.

## Generations

A shard goes back in time only by a command. A shard that finds that it has gone back stops: it serves nothing and writes nothing, and `status`
shows a `PROBLEM` that names the command to run.

| What went back | Command |
| --- | --- |
| An embedded shard has lost a majority. | `placewell recover LOST... --accept-data-loss` |
| You restored a shard's PostgreSQL database. | `placewell shard resume --accept-data-loss` |
| A shard has lost every disk. | `placewell shard reset --accept-data-loss` |
| The whole store is to go back to a backup. | `placewell restore store FILE`, or `TARGET --at TIME` |

Each of these commands begins a new *generation* of the store. Every shard must answer or be empty, and all the others enter the generation before
the affected one serves. If a command is interrupted, run it again. In the middle of an upgrade, finish the store servers first.

- **The build is deployed again,** as a new version, and `history` gives the cause. Requests are refused until its cut, which takes about one lease.
  With a continuous backup, the cut also waits for the shards' new bases.
  As in a rollback, the cut waits for no check, no overload and no module that fails to open. The version waits for nodes however long they take.
  If `history` shows that it was dropped, deploy the build yourself.
- **No earlier version can write or `Settle`,** so nothing that a process remembers of the lost writes reaches the store.
- **A rollout that is under way is dropped.** If it had passed its cut, its build is the one that returns, and it is no longer judged.
- **Every earlier answer is `unknown`,** on every shard, and so is each keyed request that was running and each write that was in doubt. Only
  `restore store FILE` keeps answers: those in the backup, which has their writes too.
- **Earlier tasks are held** when they fall due, since they may have run. `placewell task resume` lets them run.
- **Work of several steps fails,** and must be repeated: a `Scan`, an `export`, a `restore table`, or a `backup store` that has yet to take its snapshots.
- **A key that was itself lost reads as unused,** so its retry runs again. That is part of the loss that you accept.

One shard cannot go back to before the last `shard add`, `remove` or `move` that has ended, because it would hold keys that have moved. The commands refuse that.
Bring the shard back from a later copy, or treat it as lost.

A shard that goes back to the middle of a move repeats the rest of it. A new shard that goes back loses the records that were moved to it since. If it then lacks a part of its
share of the keys altogether, `status` asks for `shard reset`.

## Restore the managers

Stop every old manager for good, start empty ones, and run one of these in place of `bootstrap`:

    placewell restore managers managers.zip --config settings.toml                # at the same addresses
    placewell restore managers managers.zip --config settings.toml --take-over    # at any addresses

Like `bootstrap`, the command takes the managers' signing key, since empty managers cannot know which admins have been revoked. It reads the `manager.json` that lies
beside your credential, or the one that `--signing-key` names.

The build that served is deployed again. If it had settings, a secret in them may have been changed since the backup, so you must choose. `--config` gives it the present
settings, which the command first checks by running the build. `--keep-config` gives it those of the backup.

The command refuses while a manager of the backup's cluster answers. `--take-over` is your word that the silent ones have stopped.
You need it unless the new managers have most of the addresses that the old ones had, both at the backup and at their end. The store servers and spares follow the new managers by themselves, and
refuse the old ones from then on. A node that knows none of the new managers, and no spare, needs their addresses in its credential file.

If the new managers have another `manager.json` than the old ones, start them with `--former-credential OLD/manager.json` this once, so that
they can read the settings and the audit log's arguments. Keep it until `placewell audit` shows those of its oldest entry. Without it, the backup's settings cannot be read, so use `--config`.

The managers must then learn what happened after the backup:

1. **Start at least one node before you reset or restore the store.** The managers learn later shards and revocations from the store, and from the nodes' disks. They believe a
   node about the shards only once every shard in the backup answers or is empty. If the nodes' disks are lost too, only the backup is left.
2. **If `status` says that no shard answers,** run `placewell shard add` with all the present addresses of any one shard. The managers learn the others from it.
3. **If `status` says that a shard has restarted,** and its disks are the latest, run `placewell shard vouch`. The restored managers cannot check that shard's rows.
4. **Run `placewell remove --unlisted`,** once every machine is either listed in `placewell status` or switched off. Until then, after a restore or a recovery, `OlderVersionsGone` stays
   false, because a machine that joined after the backup may still run an old version.

Until a shard has told them what was revoked since their backup, the managers serve only the credential that restored them, give nodes no orders, and let no node join.
If every shard is empty or forgotten, they wait 3 s for the nodes instead. An empty store server can join once a server, empty or not, runs at each of the store's
addresses. It can join at once with a token that `placewell credential store` has made since the managers' last election. If no member that knew
of a revocation is left, revoke that credential again.

Every running node and store server also tells empty managers what it knows to be revoked.

With no backup at all, run `bootstrap` with the old credentials, then that `shard add`, and then deploy. `shard add` waits until a server answers at each of the shard's addresses.

An older or empty log of the managers destroys nothing. Whenever they take over a store that has records, they deploy their build again, as after a restore.

| What the managers order | After they have gone back |
| --- | --- |
| Healing | They go by what each group's leader says now, and give a seat only to an empty server. |
| Setting a state aside | The same. The server obeys only if its state is of that group, and behind it. |
| Expiry | The shards keep a copy of each table's expiry, and the longer one stays in force. Nothing expires until every shard has answered. |
| Fields and erasures | The shards keep a copy of these too, which the managers read before any build starts. |
| The floor of versions, and revocations | They only grow. |
| Drains, `freeze` and `apart` | Those of the backup return. They move modules and leaders, and no data. |

## Rehearse a restore

`restore managers --forget-shards` founds another cluster, which may run beside the real one and share its `manager.json` key. Give it
machines of its own, and credential files that list only its own managers. Then restore everything with those files.

    placewell credential manager drill/manager.json --credential manager.json --managers 10.1.0.1:7400    # and so for store, node and admin

A cluster is known by its managers' group, which each bootstrap and restore founds anew. Each server and node keeps that identity in the file `cluster` of
its `--dir`, and the `placewell` command keeps it with the managers' addresses. They refuse the managers, members and commands of
any other cluster, and change to other managers only in these cases:

| The other managers | As after |
| --- | --- |
| Have most of the addresses of the present ones. | A restore or a bootstrap in place. |
| Are those that the member's credential file has been corrected to list. | `--forget-shards` or a bootstrap at new addresses. |
| Were restored with `--take-over`, and the member has never seen them run beside its present ones. | A restore at new addresses. |

Give `--forget-shards` even in a separate network that has the real cluster's addresses. Without it, the rehearsal writes to the real continuous backup,
which then has two histories.

To move a member to another cluster yourself, stop it and delete its files `cluster` and `managers`.

## How a replica catches up

A replica that is behind gets the log that it has missed. The others keep that on their disks for as long as it answers, and for 5 minutes of
silence. If the log is gone, or the replica is empty, it first copies the leader's files. It catches up whenever its link is faster than the writes,
in about the state's size divided by the difference. A copy goes on where it left off after a broken connection, a restart of the replica or a
change of leader. It begins again only if its source has stopped.

The kept log and the files of a copy never fill a disk. With under 512 MiB free, or a fifth of a smaller disk, the log is dropped, and so is a
copy whose files take over an eighth of what is left. The log also has a limit. The replica then starts a new copy.
A replica declines a copy that would not fit beside its old state, and `status` says how much room it needs.
