package shard

import (
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// A key that is absent at two moments may have had a record in between. So each deletion of a table's record leaves
// the revision counter in a stamp, which some slots share. A record that came in between has raised that counter.
//
// Invariant: if two checks find a key absent and give the same proof, it had no record from the one to the other.

const (
	stampTag = "g"
	stamps   = 4096
	// stampFormat is the first in which every server that may lead writes stamps.
	stampFormat = 4
)

func stampKey(slot int) string { return numberedKey(stampTag, uint64(slot%stamps)) }

// stampDeletion comes before the deletion of any row. Only an alarm deletes one unread, and no table's record has an alarm.
func (b *Batch) stampDeletion(key string) {
	slot := slotOf(key)
	if slot < 0 || b.rows[key] == nil || b.head.format < stampFormat {
		return
	}
	k, _ := splitKey(key) // It has a slot.
	if kv.IsTable(k.Space) && b.stored(key).revision != 0 {
		b.set(stampKey(slot), field.AppendUints(nil, b.head.revision))
	}
}

// absenceProof returns nil if deletions of k leave no stamp. Stamps do not move with their slots, so it names the shard and the map too.
func (v *View) absenceProof(k kv.Key) []byte {
	if v.head.format < stampFormat || !kv.IsTable(k.Space) {
		return nil
	}
	return append(field.AppendUints(nil, uint64(v.settings.index), v.settings.shards.Epoch), v.row(stampKey(k.Slot()))...)
}
