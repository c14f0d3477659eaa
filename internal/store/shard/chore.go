package shard

import (
	"slices"

	"github.com/placewell/placewell/internal/store/kv"
)

// examinedRows is how many records a chore looks through for those that have expired.
const examinedRows = 2048

// Expiring returns a page of the records for Tend to expire, with only their names.
func (v *View) Expiring(chore *kv.Chore) (kv.Page, kv.Answer) {
	from, served := chore.Page.Next, v.settings.owned.without(v.settings.barred...)
	if !v.serves(from.Slot) {
		return kv.Page{}, v.elsewhere(from.Epoch)
	}
	space, end := from.From.Space, served[served.find(from.Slot)].To
	page := kv.Page{Next: kv.Listing{From: kv.Key{Space: space}, Slot: end}}
	rows := v.scan(position(space, from.Slot, from.From.Name), position(space, end, ""), examinedRows)
	for i, row := range rows {
		var s stored
		key, err := splitKey(row.Key)
		v.check(row.Key, err)
		v.check(row.Key, s.parse(row.Value))
		if v.needsExpiry(s, chore) || v.head.calendar.date == 0 {
			page.Entries = append(page.Entries, kv.Entry{Name: key.Name})
		}
		if i == len(rows)-1 {
			page.Next = kv.ListAfter(key)
		}
	}
	return page, kv.Answer{}
}

// Overdue reports whether a page from Expiring has outlived its table's expiry by a tenth. Expiry must then stop
// giving way to writes, or they could outrun it until the disk is full. The page's first record serves as a sample.
func (v *View) Overdue(chore kv.Chore, page kv.Page) bool {
	if len(page.Entries) == 0 {
		return false
	}
	chore.KeepFor += chore.KeepFor / 10
	first := v.stored(recordKey(page.Key(page.Entries[0])))
	return first.date != 0 && v.needsExpiry(first, &chore)
}

// Tend does a chore on some of its records, and returns those that it could not rewrite.
func (b *Batch) Tend(chore *kv.Chore, entries []kv.Entry) (left []kv.Entry, _ kv.Answer) {
	switch {
	case !b.serves(chore.Page.Next.Slot):
		return nil, b.elsewhere(chore.Page.Next.Epoch)
	case b.settings.refuses(&kv.Write{Version: chore.Version}):
		return nil, kv.Answer{Status: kv.Fenced}
	case b.full && chore.KeepFor == 0:
		return nil, kv.Answer{Status: kv.Full}
	}
	if chore.KeepFor > 0 {
		b.today() // Records from a backup's file bring their dates along, so no write may have started the calendar.
	}
	keys := make([]string, len(entries))
	for i, e := range entries {
		keys[i] = recordKey(chore.Page.Key(e))
	}
	b.fetch(slices.Clone(keys))
	for i, key := range keys {
		switch s, served := b.stored(key), b.serves(slotOf(key)); {
		case chore.KeepFor > 0 && kv.IsIndex(chore.Page.Next.From.Space):
			if s.revision != 0 {
				left = append(left, kv.Entry{Name: entries[i].Name, Record: kv.Record{Revision: s.revision}})
			}
		case chore.KeepFor > 0:
			if served && b.needsExpiry(s, chore) {
				b.expireOrDate(key, s)
			}
		case served && s.revision == entries[i].Revision && s.intent == nil && !s.expires():
			if b.head.format >= formerFormat {
				s.former = s.revision
			}
			s.revision, s.value = b.nextID(), entries[i].Value
			b.set(key, s.encode())
		default:
			left = append(left, kv.Entry{Name: entries[i].Name, Record: kv.Record{Revision: entries[i].Revision}})
		}
	}
	return left, kv.Answer{}
}

func (b *Batch) expireOrDate(key string, s stored) {
	if s.date != 0 {
		b.set(key, nil)
		return
	}
	s.date = b.today()
	if s.date != 0 && !b.full {
		b.set(key, s.encode())
	}
}
