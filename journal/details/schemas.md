# Changing a table's type: the details

The manual had these passages until `70957438`, and now gives only what a user must know of them. They are not kept up to date.

## Structs in lists, maps and pointers

A program can move such a struct, say by sorting a list. So the struct must itself hold the fields that this version does not declare. Embed a `state.Rest` for them:

```go
type Order struct {
	Customer string
	Lines    []Line
}

type Line struct {
	state.Rest
	Item string
}
```

- The undeclared fields go wherever you copy the `Line`: to another index, key or record, or through a call. A `Line` that you build anew has none, unless you copy its `Rest`.
- You can remove a `Line` with its undeclared fields. But a write fails if it also has a new `Line` that lacks them, since that may be the same one built anew.
  So change a `Line` in place, or copy its `Rest`. To replace one on purpose, remove it in one write and add the other in the next, which one transaction can cover.
  An undeclared field that is nil, zero or an empty string does not count. If a build has removed the field for good, erase it to end these failures.
- Adding a `Rest` changes nothing that is stored, and JSON does not show it. It does count for `==`, so compare such structs by their fields.
- A struct inside a `Line` needs a `Rest` too. A map's key must not have one, and nor must an embedded struct, since its fields count as those of the struct around it.
- A `Rest` belongs to its struct's type, and to types with the same fields. A write fails if you have copied undeclared fields into any other. One that came through a conversion can be stored only by converting it back.
- `Order`, and any struct that it holds directly, needs none, because its undeclared fields stay in place. If it has one, a `Put` with an empty `Rest` also leaves them in place. An `Update` that builds such an inner struct anew fails.

To add a field to such a struct, the serving build must already have the `Rest`. To remove one, the new build must have it. `deploy` checks both. If a version
still meets a field that it cannot keep, as after `--allow-breaking`, its write fails and changes nothing.

## Types that marshal themselves

A type with binary or CBOR marshalling methods is one value to the table, and its methods may not read all that another build's have stored.
So before a write replaces such a value, the runtime has this build read the stored bytes and write them again, and compares the two.

| This build writes for the stored bytes | A write that leaves the value equal | A write that changes it |
| --- | --- | --- |
| The same bytes. JSON, CBOR and gob are compared by their content, which may have gained members. The order is ignored if the methods write a map in any order. | Succeeds | Succeeds |
| Anything else, or it cannot read them | Keeps the stored bytes | Fails, unless the type says that it understands them |

A later format of your own, or a new nonce, looks just like a loss. So give such a type the method of `state.Understander`, and raise the format's number whenever it can hold something new:

```go
const addressFormat = 2 // MarshalBinary writes this first.

func (Address) Understands(stored []byte) bool { return stored[0] <= addressFormat }
```

- The stored bytes follow an equal value to another place in the record. A copy under another key, or in a task, has only what this build reads.
- You can remove such a value from a list, map or pointer, with what it hides. As with a `Rest`, the write fails if it also has a new value of that type.
- A write also fails if it leaves unclear which of several equal values is which, or if this build reads two of a map's keys as one.
- If the methods drop bytes on purpose, give the table `state.TrustMethods[Address]()`. That is for a type that has lost a field, or stores the
  time of each write. It also suits methods that keep what they do not know, as protobuf's do, and lets a `Put` replace a value that cannot be read. From then on, only its methods can keep what a later build adds to a value that this one changes.

`deploy` warns if such a type's Go fields have changed, or the size of its zero value. It cannot see other changes to the methods, but each write is still checked.

## Erasing a field

    placewell deploy ./shop --erase orders:Lines.Note

Remove the field in one deploy, and erase it in a later one, which may be of the same binary. Once the old version has exited, a sweep takes the values out of the
records. The name is then free, with any type.

- Erasing needs `--allow-breaking` during the rollback window of a build that has the field.
- If a `Rest` holds the field, the program could copy it back from elsewhere. So one deploy must name every place of that struct, in every table. `deploy` lists any that you miss.
- A copy of the table would keep the values, so `deploy` refuses while one may hold the field. Delete the copy with `placewell tables delete NAME`.
  If the build declares the copy, name its field with a second `--erase`. Backups keep the values until their retention ends.
  So a restore of the store can bring a deleted copy back. No build may then declare it, and each deploy warns until you have deleted it again.
- A program never sees an erased value again, even in a record that is restored from an older backup. Such a table is swept again.
  An erasure belongs to one schema number, so while the table has records of an earlier one, a build that would convert them into the erased field is refused.

## What a deploy checks

A deploy or rollback is accepted only if its binary can read every record that the store may hold, and write it back whole. That also covers a table
that an earlier build dropped and this one declares again. A refusal names the table and the field. The store and its backups keep a copy of each table's fields and
erasures, a second or so behind the managers, so the checks also hold for managers that are new or restored.

`--allow-breaking` never admits a build that would misread a record. It consents to these:

- a conversion with no way back;
- a change after which a serving index refuses reads until it has been filled again;
- a change after which the serving version, or one in its rollback window, could not use the records;
- moving a type with its own marshalling methods to another package. Such a type is known by its name and package, and must go on writing the same bytes.

A process that declares other tables than `deploy` saw, say because of an environment variable, does not start.

## Sweeps

One process rewrites each record that has an older schema or an erased field, on all shards at once. Each shard takes at most 40,000 records a second, and fewer if its writes feel them. After a
restart, or a deploy that writes the same schema, the sweep goes on where it stopped. If a record cannot be converted, or its conversion would lose something,
`status` shows the notice `sweep_failing` with its key, and the sweep is repeated at pauses of up to 15 minutes. Mend the conversion, or delete the record.
