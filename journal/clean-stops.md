# A clean restart while a zone is down

**Problem.** Every start is [suspect](replica-trust.md), and a suspect needs a majority without itself. With one member of three down, restarting
another stopped the group until the first came back. The rule had to stay: a disk cannot tell that it is old.

| option | why not |
| --- | --- |
| A mark of a clean stop on the disk | A snapshot taken while the server is stopped has the mark, and is good again each time it is put back |
| The leader admits a replica whose log is as long as what it acknowledged | The leader may be the one that restarts, and a vote leaves no trace in the log |
| The replica makes a token and hands it to a peer | A late duplicate of that message would arm a used token again |
| Any peer honours the token | Two copies of the disk could each go to a different peer |
| **Kept:** the peers make the tokens, keep them in memory, and honour each once. The stop fixes who the witnesses are | `consensus/parting.go` |

Using the token is not the only way in which a later incarnation can come to count. One that never reached its witness may be admitted, or take part in
a ballot, commit, and then be rolled back to the disk of the stop. So the witnesses are enough to meet every majority that leaves the replica out, and a
witness ties its token to the first incarnation whose admission it logs. It forgets all tokens at a ballot, a move or a snapshot.
A suspect gives none, since it [may have lost its seat unawares](bugs/suspect-witness-honours-token.md).

A token is shown only when the group has no leader or cannot commit. Otherwise an admission is better, since a manager then fetches its binaries before it is trusted.

## The simulation

`TestSimulationOfCleanStops` stops a replica, lets it return by token, admission or ballot, and has it commit while others lag. It then puts back a disk from
before the stop, from the stop, from after it, or one copied file by file, and leaves the replica alone with those that lag. 15,000 such runs passed, and 60,000 of the
general simulation, which has the same faults among its own. With a rule removed, the random runs alone lose a commit:

| rule removed | a commit is lost within |
| --- | --- |
| A token needs its witness; it is good once; only the last is good; an admission uses it up; a vote in a ballot ends it | 100 runs |
| A token needs the log that it was stored with; a replica that leaves takes no more part; the witnesses make a majority | 5,000 runs |
| A ballot's candidate forgets its tokens | Never, in 5,000. The winner logs an admission for each suspect, which does the same. It stays as a second guard |

That rule and twelve more have scripted cases and mutants.

On real processes, with one zone of three killed and 1,500 writes a second, three restarts of the shard's other servers failed no write, and the longest took 0.9 s.

## What was left

A crash gave no token. If the witness died while the replica was stopped, the third member could not honour its token. A witness that `recover` had named as dead
could honour one for an old disk. Tokens are now [renewed while a replica runs, and expire](crash-marks.md).
