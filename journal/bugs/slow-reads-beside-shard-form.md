# Reads took 1.5 s while a deploy ran beside `shard form`

- **Found by:** a model, before v0.8.0. Neither its program nor its logs were kept.
- **It did not show again.** Two machines served about 330 reads a second of 3,000 records, beside writes, transactions and keyed tasks. A deploy and a `shard form` then began within 3 s of each other, twelve times,
  growing the store to two, three and four shards. None of 74,312 reads failed, and the slowest took 0.34 s, on three busy cores.
- **A likely cause, not proved:** A read waits for a transaction that has locked its record. [Another report of that time](scan-waits-for-each-lock.md) blamed `shard form` too, and its reads had waited up to 3 s for locks.
