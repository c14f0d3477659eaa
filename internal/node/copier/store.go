package copier

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/shard"
)

// A poll is one call to one shard. A shard has at most one under way.
type poll struct {
	shard   int
	sent    clock.Time
	tables  []*table
	wants   []kv.Following
	replies []kv.Followed // none if it failed
}

// followStore polls the shards in rounds, for as long as that is worthwhile. A round does not wait for a
// slow shard, so only that shard's slots grow old.
func (c *Copier) followStore(ctx context.Context, worthwhile func(gained clock.Time) bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		ended   = make(chan *poll, kv.MaxShards)
		busy    = map[int]bool{}
		current = map[*table]*[kv.MaxShards]clock.Time{}
		tick    = time.NewTicker(roundEvery)
	)
	defer tick.Stop()
	start := func(shard int, now clock.Time) {
		p := c.newPoll(shard, now)
		busy[shard] = true
		go func() {
			if replies, err := c.config.Store.Follow(ctx, shard, p.wants); err == nil {
				p.replies = replies
			}
			ended <- p
		}()
	}
	for published, due := true, true; ctx.Err() == nil; {
		c.mu.Lock()
		if !published && (due || len(busy) == 0) {
			current, published = c.raiseMarks(current), true
			if !worthwhile(c.publish()) {
				cancel()
			}
		}
		if due {
			now := clock.Now()
			for _, shard := range c.config.Store.Map().Present() {
				if !busy[shard] {
					start(shard, now)
				}
			}
			published, due = false, false
		}
		c.mu.Unlock()
		select {
		case <-ctx.Done():
		case <-tick.C:
			due = true
		case p := <-ended:
			delete(busy, p.shard)
			c.mu.Lock()
			if c.take(p, current) {
				start(p.shard, clock.Now())
			}
			c.mu.Unlock()
		}
	}
}

func (c *Copier) newPoll(shard int, now clock.Time) *poll {
	p := &poll{shard: shard, sent: now, tables: c.followed()}
	for _, t := range p.tables {
		want := kv.Following{Table: t.name, Scan: t.checkpoint.lacking()}
		if shard < len(t.checkpoint.Cursors) {
			want.Cursor = t.checkpoint.Cursors[shard]
		}
		p.wants = append(p.wants, want)
	}
	return p
}

// lacking returns the slots that no shard's log continues.
func (k *checkpoint) lacking() []kv.Span {
	have := slices.Concat(k.Slots...)
	slices.SortFunc(have, func(a, b kv.Span) int { return a.From - b.From })
	var gaps []kv.Span
	from := 0
	for _, span := range append(have, kv.Span{From: kv.Slots}) {
		if from < span.From {
			gaps = append(gaps, kv.Span{From: from, To: span.From})
		}
		from = span.To
	}
	return gaps
}

// take applies a poll's replies, and reports whether the shard has more. Current has, for each
// table and shard, when the last poll was sent that reached the end of the log.
func (c *Copier) take(p *poll, current map[*table]*[kv.MaxShards]clock.Time) (more bool) {
	for i, reply := range p.replies {
		t := p.tables[i]
		if !slices.Contains(c.tables, t) {
			continue
		}
		t.copy.Witness(reply.Instant)
		more = t.take(p, reply) || more
		if current[t] == nil {
			current[t] = new([kv.MaxShards]clock.Time)
		}
		if !reply.Behind {
			current[t][p.shard] = p.sent
		}
	}
	return more
}

func (t *table) take(p *poll, reply kv.Followed) (more bool) {
	k := &t.checkpoint
	if missing := p.shard + 1 - len(k.Cursors); missing > 0 {
		k.Cursors = slices.Concat(k.Cursors, make([]uint64, missing))
		k.setSlots(slices.Concat(k.Slots, make([][]kv.Span, missing)))
	}
	k.Cursors = slices.Clone(k.Cursors)
	k.Cursors[p.shard] = reply.Cursor
	own := shard.Without(k.Slots[p.shard], slices.Concat(shard.Outside(reply.Serves), reply.Broken))
	for change := range reply.Changes.All() {
		if slot := copied.SlotOf(change.Name); slices.ContainsFunc(own, func(s kv.Span) bool { return s.Has(slot) }) {
			t.put(change)
		}
	}
	// A slot may have moved on since it was read, and been read from its new shard already.
	scanned, outdated := reply.Scanned, false
	var slots []int
	for slot := max(scanned.From, 0); slot < min(scanned.To, kv.Slots); slot++ {
		slots, outdated = append(slots, slot), outdated || t.copy.Mark(slot/copied.BucketSlots) > p.sent
	}
	if len(slots) > 0 && !outdated {
		t.copy.Replace(slots, reply.Rows, t.keep)
		own = shard.Outside(shard.Without(shard.Outside(own), []kv.Span{scanned}))
	}
	if !slices.Equal(own, k.Slots[p.shard]) || !slices.Equal(own, reply.Serves) {
		all := make([][]kv.Span, len(k.Slots))
		for i := range all {
			all[i] = shard.Without(k.Slots[i], reply.Serves)
		}
		all[p.shard] = own
		k.setSlots(all)
	}
	return reply.Behind || !slices.Equal(own, reply.Serves)
}

func (k *checkpoint) setSlots(slots [][]kv.Span) { k.Slots, k.SlotsID = slots, rand.Uint64()|1 }

// raiseMarks gives each bucket the oldest time of its slots. It returns current without the tables that have gone.
func (c *Copier) raiseMarks(current map[*table]*[kv.MaxShards]clock.Time) map[*table]*[kv.MaxShards]clock.Time {
	kept := map[*table]*[kv.MaxShards]clock.Time{}
	for _, t := range c.tables {
		if current[t] == nil {
			continue
		}
		kept[t] = current[t]
		var marks [copied.Buckets]clock.Time
		var covered [copied.Buckets]int
		for i, spans := range t.checkpoint.Slots {
			for _, span := range spans {
				for bucket := span.From / copied.BucketSlots; bucket*copied.BucketSlots < span.To; bucket++ {
					if covered[bucket] == 0 || current[t][i] < marks[bucket] {
						marks[bucket] = current[t][i]
					}
					covered[bucket] += min(span.To, (bucket+1)*copied.BucketSlots) - max(span.From, bucket*copied.BucketSlots)
				}
			}
		}
		for bucket, mark := range marks {
			if covered[bucket] == copied.BucketSlots {
				t.copy.RaiseMark(bucket, mark)
			}
		}
	}
	return kept
}
