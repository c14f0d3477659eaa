package copier

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// A node that begins to follow another sends the digests of its slots, and gets the records of those that differ.
// So a first load, a change of source and the end of a long pause are all the same, and each costs what has changed.
// A bucket that has been compared is then kept the same by the source's recent changes.

const (
	service = "copied-tables"
	// longestHold is how long a source keeps a request for which it has no news.
	longestHold = 2 * roundEvery
	// A reply compares no further bucket once it has pageBytes of records, and no further table once it has maxRecent in all.
	pageBytes = 4 << 20
)

var (
	opUpdate = rpc.Op[request, reply](1)
	target   = rpc.Target{Role: pki.Node, Service: service, Patience: rpc.Patience{Suspect: 600 * time.Millisecond, GiveUp: time.Second}}

	errMalformed = errors.New("its reply is malformed")
)

type request struct {
	// Round is that of the last reply. The source waits for another.
	Round  uint64
	Tables []want
}

type want struct {
	Table string
	// ID and Position are those of the table's last update, and SlotsID that of the checkpoint in hand.
	ID, Position, SlotsID uint64
	// Compare has the number of each bucket that has yet to be compared, and then its digests, which are left out if it is empty.
	Compare []byte `cbor:",omitempty"`
}

type reply struct {
	Round uint64
	// Tables has one for each want. It is the zero value if the source has nothing for that table.
	Tables []update
}

type update struct {
	ID, Position uint64
	// Continues says that Changes has all since the want's position.
	Continues bool
	Changes   kv.Changes `cbor:",omitempty"`
	Compared  []compared `cbor:",omitempty"`
	Marks     []markRun
	Instant   kv.Instant
	// Checkpoint lacks its Slots if the want had their ID.
	Checkpoint checkpoint
}

// compared has all records of the slots that differ in a bucket.
type compared struct {
	Bucket int
	Slots  []int      `cbor:",omitempty"`
	Rows   kv.Changes `cbor:",omitempty"`
}

// A markRun has the mark of the buckets from the end of the last run up to To. It is counted from when the request arrived.
type markRun struct {
	_     struct{} `cbor:",toarray"`
	To    int
	Set   bool
	After time.Duration
}

// Serve lets other nodes follow this one.
func (c *Copier) Serve(server *rpc.Server) {
	mux := rpc.NewMux()
	opUpdate.Handle(mux, c.answer)
	server.Handle(service, []pki.Role{pki.Node}, mux.Accept)
}

func (c *Copier) answer(ctx context.Context, r request) (reply, error) {
	arrived := clock.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if r.Round == c.round {
		news := c.news.Next()
		c.mu.Unlock()
		sleep.AtMost(ctx, longestHold, news)
		c.mu.Lock()
	}
	answer, size := reply{Round: c.round, Tables: make([]update, len(r.Tables))}, 0
	for i, w := range r.Tables {
		if t := find(c.tables, w.Table); t != nil && t.givenUp == 0 && size < maxRecent {
			answer.Tables[i], size = t.answer(w, arrived, size)
		}
	}
	return answer, nil
}

// answer is given the size of the reply so far, and returns it.
func (t *table) answer(w want, arrived clock.Time, size int) (update, int) {
	t.asked = arrived
	u := update{ID: t.id, Position: t.end, Instant: t.copy.Instant(), Checkpoint: t.checkpoint}
	if u.Changes, u.Continues = t.since(w.ID, w.Position); w.SlotsID == t.checkpoint.SlotsID {
		u.Checkpoint.Slots = nil
	}
	for in := field.Read(w.Compare); in.More() && size < pageBytes; {
		c := t.compare(in.Int(copied.Buckets-1), in.Bytes())
		u.Compared, size = append(u.Compared, c), size+len(c.Rows)
	}
	for bucket := range copied.Buckets {
		mark := t.copy.Mark(bucket)
		if bucket == copied.Buckets-1 || t.copy.Mark(bucket+1) != mark {
			u.Marks = append(u.Marks, markRun{To: bucket + 1, Set: mark != 0, After: mark.Sub(arrived)})
		}
	}
	return u, size + len(u.Changes)
}

// digests returns those of a bucket's slots, or nothing if it is empty.
func (t *table) digests(bucket int) (all []byte) {
	var sum uint64
	for i := range copied.BucketSlots {
		digest := t.copy.Digest(bucket*copied.BucketSlots + i)
		all, sum = binary.LittleEndian.AppendUint64(all, digest), sum|digest
	}
	if sum == 0 {
		return nil
	}
	return all
}

func (t *table) compare(bucket int, theirs []byte) compared {
	c := compared{Bucket: bucket}
	for i := range copied.BucketSlots {
		slot, digest := bucket*copied.BucketSlots+i, uint64(0)
		if len(theirs) == 8*copied.BucketSlots {
			digest = binary.LittleEndian.Uint64(theirs[8*i:])
		}
		if digest != t.copy.Digest(slot) {
			c.Slots = append(c.Slots, slot)
			for record := range t.copy.Records(slot) {
				c.Rows = c.Rows.With(record)
			}
		}
	}
	return c
}

// A follow is how far one table has come with one source.
type follow struct {
	id, position uint64
	// same has the buckets that have been compared, and have had every change since.
	same  [copied.Buckets]bool
	count int
}

// followNode follows another node, for as long as that is worthwhile.
func (c *Copier) followNode(ctx context.Context, address string, worthwhile func(gained clock.Time) bool) error {
	dialing, cancel := context.WithTimeout(ctx, target.Patience.GiveUp)
	defer cancel()
	conn, err := c.config.Dialer.Dial(dialing, address, target)
	if err != nil {
		return err
	}
	defer conn.Close()
	follows := map[*table]*follow{}
	for round := uint64(0); ; {
		c.mu.Lock()
		r, tables, earlier := request{Round: round}, c.followed(), follows
		follows = map[*table]*follow{}
		for _, t := range tables {
			if follows[t] = earlier[t]; follows[t] == nil {
				follows[t] = new(follow)
			}
			r.Tables = append(r.Tables, t.want(follows[t]))
		}
		c.mu.Unlock()
		sent := clock.Now()
		answer, err := opUpdate.Call(ctx, conn, r)
		if err != nil {
			return err
		}
		if !answer.valid(len(tables)) {
			return errMalformed
		}
		round = answer.Round
		c.mu.Lock()
		for i, t := range tables {
			if u := answer.Tables[i]; u.ID != 0 && find(c.tables, t.name) == t && t.follow(follows[t], u, sent) {
				round = 0
			}
		}
		gained := c.publish()
		c.mu.Unlock()
		if !worthwhile(gained) {
			return nil
		}
	}
}

func (r *reply) valid(tables int) bool {
	valid := len(r.Tables) == tables
	for _, u := range r.Tables {
		valid = valid && u.Changes.Valid() && len(u.Checkpoint.Cursors) <= kv.MaxShards
		for _, c := range u.Compared {
			valid = valid && c.Rows.Valid() && 0 <= c.Bucket && c.Bucket < copied.Buckets
		}
	}
	return valid
}

func (t *table) want(f *follow) want {
	w := want{Table: t.name, ID: f.id, Position: f.position, SlotsID: t.checkpoint.SlotsID}
	for bucket := 0; bucket < copied.Buckets && f.count < copied.Buckets; bucket++ {
		if !f.same[bucket] {
			w.Compare = field.AppendBytes(field.AppendUints(w.Compare, uint64(bucket)), t.digests(bucket))
		}
	}
	return w
}

// follow applies an update to a request that was sent at the given time. It reports whether to ask again at once.
func (t *table) follow(f *follow, u update, sent clock.Time) (more bool) {
	if !u.Continues {
		*f = follow{}
	}
	f.id, f.position = u.ID, u.Position
	t.copy.Witness(u.Instant)
	for change := range u.Changes.All() {
		if f.count == copied.Buckets || f.same[copied.SlotOf(change.Name)/copied.BucketSlots] {
			t.put(change)
		}
	}
	marks := marksOf(u.Marks, sent)
	for _, c := range u.Compared {
		// The records of a source that is further behind may be older than this node has vouched for.
		if marks[c.Bucket] >= t.copy.Mark(c.Bucket) && !f.same[c.Bucket] {
			t.copy.Replace(c.Slots, c.Rows, t.keep)
			f.same[c.Bucket], f.count, more = true, f.count+1, true
		}
	}
	for bucket, mark := range marks {
		if f.same[bucket] {
			t.copy.RaiseMark(bucket, mark)
		}
	}
	if u.Checkpoint.SlotsID == t.checkpoint.SlotsID {
		u.Checkpoint.Slots = t.checkpoint.Slots
	}
	if f.count == copied.Buckets {
		t.checkpoint = u.Checkpoint
	} else if f.count > 0 {
		t.checkpoint = checkpoint{}
	}
	return more && f.count < copied.Buckets
}

// marksOf moves marks to this machine's clock. The request arrived no earlier than it was sent, and the clocks' rates may differ.
func marksOf(runs []markRun, sent clock.Time) (marks [copied.Buckets]clock.Time) {
	bucket := 0
	for _, run := range runs {
		mark := sent.Add(lease.Shrink(run.After))
		if run.After < 0 {
			mark = sent.Add(-lease.Stretch(-run.After))
		}
		for ; bucket < min(run.To, copied.Buckets); bucket++ {
			if run.Set {
				marks[bucket] = max(mark, 0)
			}
		}
	}
	return marks
}
