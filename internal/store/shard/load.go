package shard

import (
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// load takes an encoded page of a backup's records, with their revisions and ages. Today is the wall clock's time.
func (b *Batch) load(encoded []byte, today time.Time) (kv.Status, error) {
	var page kv.Page
	if len(encoded) > 0 {
		if err := page.Parse(encoded); err != nil {
			return 0, err
		}
	}
	switch {
	case len(encoded) > 2*kv.MaxValue:
		return 0, fmt.Errorf("cannot load %d bytes", len(encoded))
	case !b.settings.held:
		return kv.Elsewhere, nil
	case b.full:
		return kv.Full, nil
	}
	return b.loadPage(&page, today), nil
}

func (b *Batch) loadPage(page *kv.Page, today time.Time) kv.Status {
	// The old store gave out revisions after the backup too, but fewer than one a microsecond.
	b.head.revision = max(b.head.revision, uint64(today.UnixMicro()))
	b.head.calendar.admitForeignDates()
	keys := make([]string, len(page.Entries))
	for i, e := range page.Entries {
		keys[i] = recordKey(kv.Key{Space: page.Next.From.Space, Name: e.Name})
	}
	b.fetch(slices.Clone(keys))
	for i, e := range page.Entries {
		if !b.settings.awaits(page.Key(e).Slot()) {
			return kv.Elsewhere
		}
		if page.Key(e).Space == kv.TxnSpace && e.Expiry.TrimAfter > 0 {
			continue // A pending transaction must abort, since the locks that it took after the backup are lost.
		}
		b.head.revision = max(b.head.revision, e.Revision)
		if e.Expiry.DeleteAfter > 0 {
			// A record with a lifetime is a claim. What its holder has done since
			// the backup is lost, so the holder must see that it was interrupted.
			e.Revision = b.nextID()
		}
		var more parts
		in := field.Read(e.Parts)
		b.check(keys[i], more.readParts(&in))
		b.putWith(keys[i], b.stored(keys[i]), e.Record, e.Expiry, more)
	}
	return kv.OK
}
