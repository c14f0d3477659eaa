# An address is not an identity

## The problem

A certificate proved a cluster and a role, and nothing more. A store link took whichever server said that it served at an address of its map. During a
`shard add`, an address that `replace` had freed went to another shard. The giver still had the old map, the wrong shard skipped the records that it did
not await and said OK, and the giver deleted them. Up to 1,196 of 20,000 confirmed records were lost, in 12 runs of 20. The same gap let a floor be
raised on the wrong shard, and kept three managers from electing a leader when one was given another's old IP address.

## What identifies what

| Thing | Identity | Why |
| --- | --- | --- |
| A shard | Its store's number and its place in the map | Every map and every shard's rows have both already, on both engines. No format changes, and v0.6.0 can be asked for them |
| A replica group | The random number with which it was founded | Every envelope had it. Now the greeting does, so a wrong connection ends instead of staying open and useless |
| A member | Its advertised address | That is its name in the roster. The greeting gives the name that was dialled, and a server with another name refuses |

## Options

All but the last were rejected on paper.

| Option | Verdict |
| --- | --- |
| A random ID for each shard, in the map | It needs a new format for the managers, the rows and the nodes' memory, and protects nothing until all have been raised. It also changes when a shard's servers start empty for a restore |
| The shard in the certificate | Servers are certified before they have a shard, and a database can be exchanged under a running server |
| A field in each request | Each new operation would have to remember it, and the encodings of reads and writes would change |
| A check only at the greeting | A connection outlives the moment at which an empty server is set up, or its database is exchanged |
| **The connection names the shard, and each transaction checks it (kept)** | Rows are reached only through `view` and through batches, and both check. A follower forwards on a connection that names the same shard. A connection for questions about a server names no shard, and can reach no rows |

The client checks too, when it chooses a path. That is what protects it from a server of v0.6.0, which it asks for its account on the same connection.

## Empty rows

Empty rows have no identity, and yet must take the operations that set them up. An empty group stands for a shard only if the map lists most of its
members, and empty servers are founded only if they were started with the map's list. An empty database stands for a shard only once every listed server
has said that its database is empty. Before, it was taken after a head start of 1.35 s for the others, and would have accepted a floor in their place.

## Clients of v0.6.0

They name no shard. We first meant to refuse their loads altogether, but a step that had begun would then keep its keys frozen until the giver was upgraded.
Now such a load is taken only if the shard's own map gives it every slot, which is true of no shard but the taker. Their reads and writes were already
turned away by a shard that does not own the slot, and a write in doubt already ended as `unknown` when the group changed. What was missing was a
refusal by the shards of a store that has been replaced, and the epoch in each request gives that.

A move between two servers that both run v0.6.0 has the old fault. Nothing can change that but the upgrade.

## Questions that need no rows

We first took the roll call for a question about a server, and left it unnamed. But a commit of another shard is one that the caller's rows lack, so a reused address would have stopped a
healthy shard. The call now names its shard, and a server refuses it if the last rows that it saw were another's. At first a server that had not seen its database since it started answered any
shard, and [that stopped healthy ones](bugs/stray-server-stops-another-shard.md). Now each mark names its shard. An operator's commands to a replica demand its name, and `logs` and `why` compare the machine's name with its certificate.

## What needed nothing

A follower's receipt names the link that sent the write, and only the shard that took the write makes one. So no receipt can pass for another shard's.

## Managers

Managers greet each other by name, so a binary cannot be counted twice towards a majority. Nodes and operators may know a manager by any alias, so they
demand no name. They close a connection only when it was opened under the leader's name, and the manager that answers is another.
