package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// The size of a page of records. It may go over by one record.
const (
	pageRows  = 512
	pageBytes = 512 << 10
)

// FewRequests are so few that the largest records can be read for all of them at once.
const FewRequests = 8

// A View reads one state of a shard. Its first error sticks, and whatever it
// returns after that is meaningless: check Err before using any result.
type View struct {
	reader     engine.Reader
	rows       map[string][]byte
	head       head
	settings   settings
	generation generation
	// reading is the engine's, and last is the mark of the last batch that the rows held when they were read.
	reading engine.Reading
	last    kv.Mark
	// copying makes pages carry the parts of their rows, and the rows that have only parts.
	copying bool
	err     error
	// Fetched counts the bytes of the rows that it has read by their keys.
	Fetched int
	// Locked are the keys with intents that Page has met. What it shows of them may be out of date.
	Locked []kv.Key
}

// NewView reads the shard's own rows, and in the same trip those that the
// requests will need. For more than FewRequests, its error may be engine.ErrTooLarge.
func NewView(reader engine.Reader, requests []*kv.Request) *View {
	keys := append(make([]string, 0, 3+2*len(requests)), headKey, settingsKey, generationKey)
	more := 0 // about how many rows the steps will add
	for i, r := range requests {
		keys = appendLineKey(append(keys, recordKey(r.Key)), r.Key)
		if r.Step != nil {
			for j := range r.Step.Riders {
				keys = appendLineKey(append(keys, recordKey(r.Step.Riders[j].Key)), r.Step.Riders[j].Key)
			}
			more += 1 + len(r.Step.Riders) + 2*len(r.Step.Keys) + 2*len(r.Step.Locks)
		}
		if r.Client != 0 && (i == 0 || r.Client != requests[i-1].Client) {
			keys = append(keys, numberedKey(sessionTag, r.Client))
		}
	}
	v := &View{reader: reader, rows: make(map[string][]byte, len(keys)+more)}
	if ahead, ok := reader.(engine.AheadReader); ok && len(requests) > FewRequests {
		v.fetchBy(ahead.GetAhead, keys)
	} else {
		v.fetch(keys)
	}
	v.check(headKey, v.head.parse(v.rows[headKey]))
	var err error
	v.settings, err = readSettings(v.rows[settingsKey])
	v.check(settingsKey, err)
	v.check(generationKey, v.generation.parse(v.rows[generationKey]))
	v.barAfterRecordedLoss()
	// A shard that is set up has these rows, unless an operator is in the middle of loading them.
	if v.settings.shards != nil && (v.rows[headKey] == nil || v.head.format >= generationFormat && v.rows[generationKey] == nil) {
		v.generation.stopped = true
	}
	if clock, ok := reader.(engine.ClockReader); ok {
		v.reading = clock.Clock()
	}
	v.last = kv.Mark{Generation: v.generation.number, Clock: v.head.reading.Clock, Time: v.head.now}
	if v.last.Clock == v.reading.FormerClock {
		v.last.Clock = v.reading.Clock
	}
	v.fetchForSteps(requests)
	return v
}

// Err returns the first error.
func (v *View) Err() error { return v.err }

func (v *View) check(key string, err error) {
	if err != nil && v.err == nil {
		v.err = fmt.Errorf("row %q: %w", key, err)
	}
}

// fetch reads those keys that it has not read yet. It reorders them.
func (v *View) fetch(keys []string) { v.fetchBy(v.reader.Get, keys) }

func (v *View) fetchBy(get func([]string) ([][]byte, error), keys []string) {
	keys = slices.DeleteFunc(keys, func(key string) bool { _, has := v.rows[key]; return has })
	if len(keys) == 0 || v.err != nil {
		return
	}
	slices.Sort(keys)
	keys = slices.Compact(keys)
	var values [][]byte
	values, v.err = get(keys)
	for i, value := range values {
		v.rows[keys[i]] = value
		v.Fetched += len(value)
	}
}

func (v *View) row(key string) []byte {
	value, has := v.rows[key]
	if !has {
		v.fetch([]string{key})
		value = v.rows[key]
	}
	return value
}

// scan does not show the changes of the transaction that it is part of.
func (v *View) scan(from, to string, rows int) []engine.Row {
	return v.scanUpTo(from, to, rows, pageBytes)
}

func (v *View) scanUpTo(from, to string, rows, bytes int) (found []engine.Row) {
	if v.err == nil {
		found, v.err = v.reader.Range(from, to, rows, bytes)
	}
	return found
}

func (v *View) stored(key string) (s stored) {
	v.check(key, s.parse(v.row(key)))
	return s
}

func (v *View) now() millis { return millis(v.head.now / time.Millisecond) }

// visible returns what expiry and the generation have left of s, without its tail.
func (v *View) visible(s stored) kv.Record {
	age := duration(v.now() - min(v.now(), s.written))
	return v.generation.apply(s, s.expiry.At(kv.Record{Revision: s.revision, Value: s.value}, age))
}

// tailKey returns the key of the tail of s, or "" if it has none any more.
func (v *View) tailKey(s stored) string {
	if s.tail == 0 || s.tailDue() <= v.now() {
		return ""
	}
	return numberedKey(tailTag, s.tailDue(), s.tail)
}

// record returns what expiry has left of s.
func (v *View) record(s stored) kv.Record {
	r := v.visible(s)
	if key := v.tailKey(s); key != "" && !v.generation.trims(s) {
		tail := v.row(key)
		if len(tail) != s.tailSize {
			v.check(key, fmt.Errorf("it has %d bytes, not %d", len(tail), s.tailSize))
		}
		r.Value = slices.Concat(r.Value, tail)
	}
	return r
}

// Get answers a read.
func (v *View) Get(r *kv.Request) kv.Answer {
	if !v.serves(r.Key.Slot()) {
		return v.elsewhere(r.Epoch)
	}
	if r.Step != nil && r.Step.Kind == kv.StepReadQueue {
		return v.readQueue(r)
	}
	if r.Step != nil && r.Step.Kind == kv.StepRange {
		return v.entries(r)
	}
	if r.Step != nil && r.Step.Kind != kv.StepGet {
		return v.readStep(r.Key, r.Step)
	}
	seen, status := v.seenBy(r.Txn(), r.Key)
	return kv.Answer{Status: status, Record: v.record(seen)}
}

func (v *View) elsewhere(epoch uint64) kv.Answer {
	answer := kv.Answer{Status: kv.Elsewhere}
	if v.settings.shards.Newer(epoch) {
		answer.Map = v.settings.shards
	}
	return answer
}

// List answers with the next page among the slots that the shard serves.
func (v *View) List(l kv.Listing) kv.Answer {
	if !v.serves(l.Slot) {
		return v.elsewhere(l.Epoch)
	}
	served := v.settings.owned.without(v.settings.barred...)
	page := v.Page(l, served[served.find(l.Slot)].To)
	return kv.Answer{Record: kv.Record{Value: page.Append(nil)}}
}

// Page returns the next page below the slot end, whoever owns it.
func (v *View) Page(l kv.Listing, end int) kv.Page {
	space := l.From.Space
	rows := v.scan(position(space, l.Slot, l.From.Name), position(space, end, ""), pageRows)
	page := kv.Page{Next: kv.Listing{From: kv.Key{Space: space}, Slot: end}, Entries: make([]kv.Entry, 0, len(rows))}
	var (
		held  = make([]stored, 0, len(rows))
		tails []string
		size  int
	)
	for _, row := range rows {
		var s stored
		key, err := splitKey(row.Key)
		v.check(row.Key, err)
		v.check(row.Key, s.parse(row.Value))
		if v.visible(s).Revision != 0 || v.copying && s.intent != nil {
			held, page.Entries = append(held, s), append(page.Entries, kv.Entry{Name: key.Name, Expiry: s.expiry})
		}
		if s.intent != nil {
			v.Locked = append(v.Locked, key)
		}
		if tail := v.tailKey(s); tail != "" {
			tails, size = append(tails, tail), size+s.tailSize
		}
		size += len(row.Key) + len(row.Value)
		if size >= pageBytes || len(rows) == pageRows && row.Key == rows[pageRows-1].Key {
			page.Next = kv.Listing{From: kv.Key{Space: space, Name: key.Name + "\x00"}, Slot: key.Slot()}
			break
		}
	}
	v.fetch(tails)
	for i, s := range held {
		page.Entries[i].Record = v.record(s)
		if v.copying {
			s.former = 0 // No transaction outlasts a restore.
			page.Entries[i].Parts = s.appendParts(nil)
		}
	}
	return page
}

// Spaces lists the spaces that have rows, with one seek for each.
func (v *View) Spaces() (spaces []string) {
	for from := recordTag; ; {
		rows := v.scan(from, after(recordTag), 1)
		if len(rows) == 0 {
			return spaces
		}
		key, err := splitKey(rows[0].Key)
		v.check(rows[0].Key, err)
		spaces, from = append(spaces, key.Space), position(key.Space, kv.Slots, "")
	}
}
