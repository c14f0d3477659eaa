package shard

import (
	"fmt"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// witnessTag starts the key of what a shard has heard of another's progress; see kv.OpWitness.
const witnessTag = "w"

// Witness answers kv.OpWitness.
func (b *Batch) Witness(p kv.Progress) (earlier uint64, err error) {
	if p.Shard < 0 || p.Shard >= kv.MaxShards {
		return 0, fmt.Errorf("there can be no shard %d", p.Shard)
	}
	if b.settings.shards == nil {
		return 0, nil
	}
	key := numberedKey(witnessTag, uint64(p.Shard))
	var clock, latest uint64
	if row := b.row(key); row != nil {
		in := field.Read(row)
		clock, latest, earlier = in.Uint(), in.Uint(), in.Uint()
		b.check(key, in.End())
	}
	if clock != p.Clock {
		earlier, latest = latest, 0
	}
	b.set(key, field.AppendUints(nil, p.Clock, max(latest, p.Time), earlier))
	return earlier, nil
}

// Progress returns what to tell the witness once the batch is committed, if the shard needs one.
func (b *Batch) Progress() (p kv.Progress, needed bool) {
	p = kv.Progress{Shard: b.settings.index, Clock: b.head.reading.Clock, Time: b.now()}
	return p, b.head.reading.MayRewind && b.settings.shards != nil && !b.Alone()
}

// Unvouched reports whether the database has started again, and the witness has yet to say whether it went back.
func (v *View) Unvouched() bool { return v.losses.restartedAt != 0 }

// Vouch takes the witness's reply to p.
func (b *Batch) Vouch(p kv.Progress, earlier uint64) {
	if !b.Unvouched() || p.Clock != b.head.reading.Clock {
		return
	}
	if earlier > b.losses.restartedAt {
		b.lose(true)
	}
	b.losses.restartedAt = 0
	b.saveLosses()
}
