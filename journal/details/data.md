# Shared data: the details

The manual had these passages until `70957438`, and now gives only what a user must know of them. They are not kept up to date.

## Scanning a table

```go
for cursor := ""; ; {
	page, next, err := Stock.Scan(ctx, cursor, 500)
	if err != nil {
		return err
	}
	for _, entry := range page {
		fmt.Println(entry.Key, entry.Value.Left)
	}
	if cursor = next; cursor == "" {
		return nil
	}
}
```

A page has up to `limit` records, and ends early at 4 MiB. The order is fixed, but is not that of the keys. A scan is not a snapshot: each record
that exists throughout appears exactly once, and any other at most once. A cursor is safe in a URL and stays valid across processes and versions,
so a job can store it and continue later. It is encrypted, and shows nothing of the records.

A cursor that is malformed, or comes from another table, gives `state.ErrBadCursor`. So does every cursor once the store has lost the secret that encrypts them, which it keeps from
the first cursor on. That takes a restore to an earlier time, or the reset of a shard. A job that gets this error should scan from the start. A scan waits for each record that a transaction has locked, and those waits add up.

An operator can export a table without the program:

    placewell export stock > stock.jsonl

Each line is `{"key": ..., "schema": ..., "value": ...}`. The command fails if the export is incomplete, or if there is no such table.

| Part | Form |
| --- | --- |
| `key` | Text. A key that is not valid UTF-8 is given as `key_base64` instead. |
| `schema` | The number of the schema in which this record is stored. It is a hash, as text, for a record of v0.6.0 or older whose type no later build has declared. |
| `value` | As `placewell record` prints it. A string that is not valid UTF-8 is a quoted Go string, and a time ends with its zone, as in `2030-01-02T03:04:05+01:00[Europe/Paris]`. |

All scans together get a tenth of one core on each shard, so that they do not slow other operations. Scans therefore wait for each other, so do
not scan on a busy route.

## Expiry

    var Bookings = state.NewTable[Booking]("bookings", state.KeepFor(12*7*24*time.Hour))

A record is deleted once the program has not changed it for that long, which may be from a second to ten years. **Never rely on a record being gone.** Until the store
has deleted it, it reads as usual, and a change keeps it. The store deletes in passes through the table, between which it rests for a hundredth of the expiry, from 1 s to 6 h.

`go run .`, `placewelltest` and `statetest` do the same, so a test can sleep through twelve weeks with `testing/synctest`.

| Change | What happens |
| --- | --- |
| A new table has an expiry | It applies at once. |
| A deploy adds an expiry to a table, or shortens it | The deploy is refused unless you pass `--expire TABLE`. The older records are then deleted once the old version has exited, and no rollback brings them back. |
| A deploy lengthens or removes it, or drops the table | That applies to all records from the cut on. |
| A rollback goes to a build with a shorter one | The longer stays in force. `placewell tables` shows which is. Later deploys of that shorter one change nothing until you pass `--expire TABLE`. |
| The store is restored | The longer of the backup's expiry and the cluster's is in force, as after a rollback. A new cluster has none. Records keep their dates, so those that have come due since the backup are deleted. |
| A record has no date, since v0.6.0 wrote it | It counts as written when the first pass meets it. |

Expiry guards against wrong clocks. Each shard keeps its own count of the time that has passed, and a record must be due both by that count and by the leading manager's
clock. The count follows the servers' clocks only slowly. If all the clocks are set forward, records go at most 1% early for seven days, after which the shard
accepts the new date. For the same reason, deletions may be late for up to seven days after a long outage or a restore.

## Types

Values are stored as CBOR by field name, and `cbor` or `json` tags rename fields. A record may hold booleans, numbers, strings, slices, arrays,
maps, pointers, structs, `time.Time`, `big.Int`, and types with binary or CBOR marshalling methods. A table whose type holds any of these stops
the program at start-up:

- complex numbers, functions, channels and interfaces;
- a pointer to a pointer, slice or map, and a map key that holds a pointer or a time;
- unexported fields, fields tagged `-`, two fields with one name, and embedded pointers;
- a struct that inherits marshalling methods from an embedded field and has other fields.

A value reads back equal to what was stored, with nil distinct from empty. `omitempty` and `omitzero` only save space, and never call
`IsZero`. They leave in a zero value that its own marshalling methods can store, since another build's zero may mean something else.
A time keeps its instant, its offset and the name of its zone. It also gets that zone's rules, if the reader's zone database gives the same
offset. `time.Local` is another zone on each machine, so a local time keeps its offset. Compare times with `Equal`.

A write fails if the value could not be read back unchanged. Examples are a cycle, a time outside RFC 3339, map keys that marshal alike, a
pointer to a value that marshals as null, an `UnmarshalBinary` with a value receiver, and a `url.URL` whose text would parse into other parts.

A type with its own marshalling methods counts as unchanged if its copy marshals alike. If another version has stored more inside it than this one reads,
a write keeps those bytes or fails.
