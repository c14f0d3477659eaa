package shard

import (
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// recordsAtOnce bounds the records that a range reads in vain, if they turn out to be large.
	recordsAtOnce = 32
	// entryOverhead is about what the numbers of an entry and its record take.
	entryOverhead = 24
)

// pastPositions is above every position in a group.
var pastPositions = strings.Repeat("\xff", kv.MaxPosition+1)

// entries answers kv.StepRange.
func (v *View) entries(r *kv.Request) (answer kv.Answer) {
	if v.settings.refuses(&r.Write) {
		return kv.Answer{Status: kv.Fenced}
	}
	group, _ := r.Key.SplitEntry()
	end := position(r.Key.Space, r.Key.Slot(), group+pastPositions)
	rows := v.scan(recordKey(r.Key), end, int(min(r.Step.Number, kv.MaxRange)))
	entries, size := make([]kv.Ranged, len(rows)), 0
	for i, row := range rows {
		var s stored
		key, err := splitKey(row.Key)
		v.check(row.Key, err)
		v.check(row.Key, s.parse(row.Value))
		if entries[i].Key, size = key, size+len(key.Name)+entryOverhead; s.intent == nil {
			entries[i].Mark = s.revision
		}
	}
	if r.If > 0 && kv.IsIndex(r.Key.Space) {
		answer.Revision = kv.RangeHasRecords
		size += v.addRecords(entries[:min(r.If, uint64(len(entries)))])
	}
	answer.Value = make([]byte, 0, size)
	for i := range entries {
		answer.Value = entries[i].Append(answer.Value, answer.Revision == kv.RangeHasRecords)
	}
	return answer
}

// addRecords gives entries the records that the shard serves, unless a reader would have to wait for them. It stops once they fill a page, and returns their size.
func (v *View) addRecords(entries []kv.Ranged) (size int) {
	for part := range slices.Chunk(entries, recordsAtOnce) {
		keys := make([]string, len(part))
		for i := range part {
			if record := part[i].Key.Indexed(); v.serves(record.Slot()) {
				keys[i] = recordKey(record)
			}
		}
		v.fetch(slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return key == "" }))
		for i, key := range keys {
			if size >= pageBytes {
				return size
			}
			if key == "" {
				continue
			}
			s := v.stored(key)
			if part[i].RecordLocked = s.intent != nil; s.intent == nil {
				part[i].Record, part[i].HasRecord = v.record(s), true
				size += len(part[i].Record.Value)
			}
		}
	}
	return size
}
