# Spares and healing

## The problem

A manager or store replica that died for good got no notice, and nothing replaced it, so a second death was an outage. `replace` existed, but needed an
operator to start a server with the right list first. Managers and store servers had no zone, so nothing could say that a group sat in one.

## Options

Only the chosen ones were built. The others were rejected on paper.

| question | chosen | rejected, and why |
| --- | --- | --- |
| Who decides | The leading manager, in package `heal` | Each shard for itself: two shards would take one spare, and nobody could bound the copies after a zone's loss |
| How it learns of servers | It polls those that it knows, and a server that nobody polls says hello | Reports alone: a store server that missed the replacement of every manager would never be found again. Polls alone: nobody knows a new spare |
| When a member is dead | Its group's leader and the manager both miss it, while the group serves | The manager's word alone: a partition between managers and a zone would start copies of healthy replicas. Time without a majority: the last server to boot after a power cut would be replaced at once |
| What a new leader inherits | Only each server's zone and last group | Logged timers and moves: clocks differ between managers, and a move is one entry in the group's own log, so the groups already say which copies are under way |
| The delay | 3 minutes, and 9 for a whole zone | One delay: mending a zone copies every shard twice, and a silent zone is more often cut off than lost |
| How a replaced server becomes a spare | It renames its replica's directory, and executes itself again | Opening a new replica in the same process: every cache and connection would need a rule for it. Exiting: only a service manager would start it again |
| How many shards | The operator says, with `shard form COUNT`, and nothing is logged | One shard for every three spares, or a logged number: both form a shard by accident, the first when spares are added and the second while a store is being restored |
| How commands follow the managers | A small file beside the credential | Rewriting the credential: it holds a secret, is often read-only, and its list is what `restore managers` founds |

## Rules that came from thinking through failures

- **Former members could elect a leader.** If all three first managers return together from snapshots of one age, they are a whole group. So a server with a state asks
  the managers before it accepts any connection, and waits while it is told that it was replaced. It starts if none answers within a second, since a cluster must
  be able to start from cold.
  That was not enough. On real processes, snapshots from before the spares existed knew no present manager, and led for 2 s until two polls had found them. Now
  the leader's poll of a silent former member already carries the order to become a spare. Former members that are cut off from the leader remain the undetected
  case of a majority with old disks.
- **A disk from before a `recover` may hold the only copy of some commits.** Comparing log lengths protects it only until the group catches up, so a recovery
  changes the group's identity for this purpose.
- **No rule proves that a state is not needed.** It was erased at first, and is now [set aside](bugs/replaced-server-erases-only-copy.md).
- **A zone returns machine by machine.** The first one ended the zone's longer delay, and every other member was then overdue. Now it resets their silence.
- **A crash loop never stays silent for the delay,** so silences add up until the member is next healthy.
- **A spare that has just been seated looks like a replaced server** if its answer is later than its leader's. So that order takes two views in a row, and
  the server checks the order again: its log must be shorter than the leader's was.
- **A spare manager signs certificates,** so it is sent the revocations like a member.

## Evidence

The simulation in `internal/manager/heal` checks each move and each such order against the true state, over 24 seeds of deaths, reboots, partitions, lost zones
and changes of leader, and then requires every group to be whole and spread. It models a group by its rules for majorities, and does not run Raft.
One run of 1,500 seeds found one fault (seed 1204): a member that had recovered while its leader was hidden from the managers kept its earlier silence, and was
replaced early. A group that is unseen for over 3 s now starts its members' delays again, and the 1,500 pass.
`e2e/healing_test.go` replaces every first member on real processes, and `e2e/audit/healing_test.go` does so under load with every answer checked.
They use delays of seconds. In one run with the default delay, the leading manager and a shard's leader were frozen together, and both seats had moved after
189 s. The states were nearly empty, so the time of a large copy was not measured.
