# Looking for code to delete

The product had 113,500 lines against a goal of 92,000. The guess was that thousands of them were dead, repeated, or written by hand where
a library would do. That was wrong. A model's search found about 300, and two new packages added a third of that again.

| Where we looked | How | What it found |
| --- | --- | --- |
| Unreachable code, in the whole tree | `deadcode`, and a type-checked count of each field's reads and writes | Two fields and one summary. The rest is public API, or serves templates, JSON and tests. |
| Repeats, in the whole tree | Identical runs of five lines, and functions with similar tokens | No logic longer than 12 lines. Single calls, fan-outs and scans now each have one helper. |
| Code for members before v0.6.0 | Comments, and operations that neither release calls | The restore through `kv.OpLoad`, and a rollback's rule for binaries that list no settings. |
| Two mechanisms for one job | Reading the command, the manager, the judge, the store's client, and most of the planner and the schemas | The merging of settings. |

The gateway, the transport, the consensus and most of the agent were covered only by the tools.

## A rollback takes its values from one file

A rollback used to merge the serving settings with the earlier version's. It had to guess which item of a list or map was which, and five
bugs came of that.

| Option | Cost |
| --- | --- |
| Always the earlier file | It [brings back a revoked key](bugs/automatic-rollback-restores-rotated-key.md). |
| Always the serving file | Every rollback of a release that added a setting fails, since unknown settings are errors. |
| The earlier file if both agree in what both binaries know, and otherwise the serving one without its unknown settings | A rollback that needs values from both is refused. |

We chose the last, which saves 100 lines. It has a real cost. If one deploy both removes a setting that was given and rotates a key, the
runtime's own rollback now restores the earlier file, with the old key. The manual advises rotating a key in a deploy of its own.

## What stayed

- **The judge's exceptions.** Each is a documented row. Without one, either a good build is rolled back, or `deploy` fails for a cold cache
  or one sick machine. Rolling back only on lost requests and crashes would let slow builds serve. This was judged by reading.
- **Both restores.** A file is the only backup of a PostgreSQL shard, and the only one that v0.6.0 wrote. The two already share their marks,
  their loading of pages and their opening of shards.
- **`store/kv` as one package.** Its snapshots and restores use the client's links, and every package of the store uses its map.

## What a later release can delete

Ending support for v0.6.0 frees the rules for hashed builds in `cluster/schema`, the copy by records in `replica`, and the checks of
members' releases. Anything near the goal needs whole features, or fast paths, to go.
