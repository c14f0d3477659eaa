package storekeeper

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// The managers are the witness of every shard's history; see kv.Reminder.

// progressKey hands what one leader has seen of the shards to the next.
const progressKey = records.Key[map[kv.ShardID]shardProgress]("shard-progress")

type shardProgress struct {
	// Seen is the latest commit that the shard has shown.
	Seen kv.Mark
	// Lost means that it has lost writes, and has not served since.
	Lost bool `cbor:",omitempty"`
	// Fence is that of a kv.Reminder, and Postgres is where the shard last served.
	Fence    kv.Mark     `cbor:",omitzero"`
	Postgres postgresRun `cbor:",omitzero"`
	// Stale means that the managers have gone back in time, and have not seen the shard serve since. Any number of commits may be later than Seen.
	Stale bool `cbor:",omitempty"`
	// Upgraded means that its rows have had kv.FencingFormat, which came with release.OldestBuild.
	Upgraded bool `cbor:",omitempty"`
}

// progress is what the managers know of each shard. The zero value knows nothing.
type progress struct {
	mu     sync.Mutex
	shards map[kv.ShardID]shardProgress
	// shown has, by kv.ShardID, a clock.Time. No commit that the shard confirmed before then is later than its Seen.
	shown sync.Map
}

func (p *progress) shownAt(shard kv.ShardID) clock.Time {
	found, _ := p.shown.Load(shard)
	at, _ := found.(clock.Time)
	return at
}

func (p *progress) all() map[kv.ShardID]shardProgress {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.shards)
}

func (p *progress) seen(shard kv.ShardID) kv.Mark {
	p.mu.Lock()
	defer p.mu.Unlock()
	mark := p.shards[shard].Seen
	mark.Shard = shard
	return mark
}

// stale reports whether the managers may be far behind with a shard, as they are with one that they have yet to discover.
func (p *progress) stale(shard kv.ShardID) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	known, present := p.shards[shard]
	return known.Stale || !present
}

// noteLosses takes a new topology. A shard that is silent may still lack what it was known to lack.
// With wentBack, a shard of which nothing is known may be one that the managers have forgotten.
func (p *progress) noteLosses(topology *manage.Topology, wentBack bool) {
	if topology.Map == nil {
		return // The store may yet be taken back.
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	present, damaged := map[kv.ShardID]shardProgress{}, topology.Damaged()
	for _, i := range topology.Map.Present() {
		in := topology.Shards[i]
		known, remembered := p.shards[topology.Map.ID(i)]
		known.Stale = known.Stale || wentBack && !remembered
		known.Lost = known.Lost || in.Stopped || slices.Contains(damaged, i)
		known.Postgres = known.Postgres.afterLoss(in)
		known.Upgraded = known.Upgraded || in.Settings.Format >= kv.FencingFormat
		present[topology.Map.ID(i)] = known
	}
	p.shards = present
}

// edit changes what is known of a shard, unless it has yet to be discovered.
func (p *progress) edit(shard kv.ShardID, change func(*shardProgress)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if known, present := p.shards[shard]; present {
		change(&known)
		p.shards[shard] = known
	}
}

// refresh takes a shard's present rows as its latest.
func (p *progress) refresh(shard kv.ShardID) {
	p.edit(shard, func(known *shardProgress) { known.Stale = false })
}

// confirm takes the account of a shard that serves, and whose rows descend from the mark that was seen before.
func (p *progress) confirm(shard kv.ShardID, in kv.Inspection) {
	p.edit(shard, func(known *shardProgress) {
		if in.Mark.After(known.Seen) {
			known.Seen = in.Mark
		}
		known.Lost, known.Stale, known.Postgres = false, false, postgresRun{}
		if in.Cluster != 0 {
			known.Postgres = postgresRun{in.Cluster, in.Start}
		}
	})
}

// fence takes commits that a shard has made, but has not shown to descend from Seen.
func (p *progress) fence(commits ...kv.Mark) {
	for _, commit := range commits {
		p.edit(commit.Shard, func(known *shardProgress) {
			if commit.After(known.Fence) {
				known.Fence = commit
			}
		})
	}
}

// adopt takes the marks that earlier managers had confirmed, where they are later than those of the present ones.
func (p *progress) adopt(marks ...kv.Mark) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.shards == nil {
		p.shards = map[kv.ShardID]shardProgress{}
	}
	for _, mark := range marks {
		if known, remembered := p.shards[mark.Shard]; mark.After(known.Seen) {
			known.Seen, known.Stale = mark, known.Stale || !remembered
			p.shards[mark.Shard] = known
		}
	}
}

// advance takes a server's last commit. It reports whether that is news which only the shard can confirm.
func (p *progress) advance(commit kv.Mark) (unconfirmed bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.shards[commit.Shard]
	switch seen := known.Seen; {
	case seen.Clock == 0 || known.Lost || !commit.After(seen):
		return false
	case commit.Clock != seen.Clock || commit.Generation != seen.Generation:
		return true
	}
	known.Seen.Time = commit.Time
	p.shards[commit.Shard] = known
	return false
}

// LostWrites lists, in order, the shards that are known to lack writes whose answers no generation has voided.
func (k *Keeper) LostWrites() []kv.ShardID {
	return k.progress.list(func(shard shardProgress) bool { return shard.Lost })
}

// UpgradedShards lists, in order, the shards that no server of a retired release may serve again.
func (k *Keeper) UpgradedShards() []kv.ShardID {
	return k.progress.list(func(shard shardProgress) bool { return shard.Upgraded })
}

func (p *progress) list(matches func(shardProgress) bool) (found []kv.ShardID) {
	for id, shard := range p.all() {
		if matches(shard) {
			found = append(found, id)
		}
	}
	slices.Sort(found)
	return found
}

// changeProgress has the nodes told if the change affects LostWrites.
func (k *Keeper) changeProgress(change func()) {
	before := k.LostWrites()
	if change(); !slices.Equal(k.LostWrites(), before) {
		k.leader.Changed.Ring()
	}
}

func (k *Keeper) logProgress(context.Context) error {
	logged, err := progressKey.Get(k.leader.Log())
	if known := k.progress.all(); err == nil && !maps.Equal(logged, known) {
		write := progressKey.Set(known)
		if !maps.EqualFunc(logged, known, func(a, b shardProgress) bool { return a.Fence == b.Fence }) {
			write = write.Repair() // A shard may be waiting for it.
		}
		err = k.leader.Commit(write)
	}
	if errors.Is(err, replica.ErrDiskFull) {
		return nil // The status shows a full disk, and the next look tries again.
	}
	return err
}

// OutdateMarks returns the write that makes every shard's mark stale, for a log that has gone back in time.
func OutdateMarks(log replica.Getter) records.Write {
	shards, _ := progressKey.Get(log) // If they cannot be read, each shard gets a stale mark when it is next discovered.
	for id, shard := range shards {
		shard.Stale = true
		shards[id] = shard
	}
	return progressKey.Set(shards)
}
