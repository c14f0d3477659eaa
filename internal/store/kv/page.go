package kv

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
)

// A Listing asks for the records of a space in order of slot and name, starting
// at a given slot and name.
type Listing struct {
	Epoch uint64
	From  Key
	Slot  int
	// Instant is as in a Request. The Next of a Page has none.
	Instant Instant
	// PassesLocks takes a record as it is once its lock has lasted, if that is of a transaction which is still pending.
	// A walk that must not miss an earlier version's write cannot do so. It is sent only with an Instant.
	PassesLocks bool
	// start passes from each page that a Client lists to the next, and is not sent.
	start scanStart
}

// ListAfter returns the listing of the records that follow key.
func ListAfter(key Key) Listing {
	return Listing{From: Key{Space: key.Space, Name: key.Name + "\x00"}, Slot: key.Slot()}
}

// A Page is some records of one space.
type Page struct {
	// Next continues the listing, unless its Slot is Slots.
	Next    Listing
	Entries []Entry
}

// An Entry is a record with all that is needed to put it in another shard.
type Entry struct {
	Name string
	Record
	Expiry Expiry
	// Parts are those of its row, such as an intent. Only a backup has them, and then the Revision may be 0.
	Parts []byte
}

// Append appends the encoding of l.
func (l *Listing) Append(buf []byte) []byte {
	buf = field.AppendBytes(field.AppendBytes(buf, l.From.Space), l.From.Name)
	buf = l.Instant.appendIfSet(field.AppendUints(buf, l.Epoch, uint64(l.Slot)))
	if l.PassesLocks && l.Instant != 0 {
		buf = field.AppendUints(buf, 1)
	}
	return buf
}

// Parse reverses Append.
func (l *Listing) Parse(b []byte) error {
	in := field.Read(b)
	*l = readListing(&in)
	l.Instant = readInstant(&in, in.More())
	l.PassesLocks = in.More() && in.Int(1) == 1
	return cmp.Or(in.End(), Key{Space: l.From.Space}.Validate())
}

func readListing(in *field.Reader) Listing {
	return Listing{From: Key{string(in.Bytes()), string(in.Bytes())}, Epoch: in.Uint(), Slot: in.Int(Slots)}
}

// Append appends the encoding of p.
func (p *Page) Append(buf []byte) []byte {
	buf = p.Next.Append(buf)
	for _, e := range p.Entries {
		// Parts go first, as a record with no name and no revision.
		if len(e.Parts) > 0 {
			buf = Record{Value: e.Parts}.append(field.AppendBytes(buf, ""))
		}
		buf = e.Expiry.append(e.append(field.AppendBytes(buf, e.Name)))
	}
	return buf
}

// Parse reverses Append, and checks the limits. The Values refer to b.
func (p *Page) Parse(b []byte) error {
	in := field.Read(b)
	*p = Page{Next: readListing(&in)}
	for in.More() {
		e := Entry{Name: string(in.Bytes()), Record: readRecord(&in)}
		if e.Revision == 0 {
			e = Entry{Parts: e.Value, Name: string(in.Bytes()), Record: readRecord(&in)}
		}
		e.Expiry = readExpiry(&in)
		w := Write{Key: Key{p.Next.From.Space, e.Name}, Value: e.Value, Expiry: e.Expiry}
		if w.Key.Pinned() {
			// A lock holds a whole key and a whole record, so it may be over their limits.
			w.Key.Name, w.Value = e.Name[:min(len(e.Name), MaxName)], nil
		}
		if err := w.Validate(); err != nil {
			return err
		}
		if e.Revision == 0 && e.Parts == nil || e.Age < 0 || e.Age > 10*MaxExpiry {
			return fmt.Errorf("%w: a record has revision %d and age %v", ErrInvalid, e.Revision, e.Age)
		}
		p.Entries = append(p.Entries, e)
	}
	return in.End()
}

// ByOwner splits the page among the shards that own its records in m.
func (p *Page) ByOwner(m *Map) map[int]*Page {
	parts := map[int]*Page{}
	for _, e := range p.Entries {
		shard := m.Owner(p.Key(e).Slot())
		if parts[shard] == nil {
			parts[shard] = &Page{Next: p.Next}
		}
		parts[shard].Entries = append(parts[shard].Entries, e)
	}
	return parts
}

// Reread replaces the entries of the locked keys, which are in the page's order, by what get returns
// for them. The page ends before a key for which that fails. If nothing comes before it, Reread fails too.
func (p *Page) Reread(locked []Key, get func(Key) (Record, error)) error {
	for i, key := range locked {
		at, found := slices.BinarySearchFunc(p.Entries, key, func(e Entry, key Key) int {
			return cmp.Or(cmp.Compare(p.Key(e).Slot(), key.Slot()), cmp.Compare(e.Name, key.Name))
		})
		if found {
			p.Entries = slices.Delete(p.Entries, at, at+1)
		}
		switch r, err := get(key); {
		case err != nil && i == 0 && at == 0:
			return err
		case err != nil:
			p.Entries, p.Next = p.Entries[:at], Listing{From: key, Slot: key.Slot()}
			return nil
		case r.Revision != 0:
			p.Entries = slices.Insert(p.Entries, at, Entry{Name: key.Name, Record: r})
		}
		if _, commanded := key.CommandedLine(); commanded { // The commands may have added tasks, all of which lie after their key.
			p.Entries, p.Next = p.Entries[:at], ListAfter(key)
			return nil
		}
	}
	return nil
}

// Scan implements Store.
func (c *Client) Scan(ctx context.Context, space string, visit func(name string, r Record) error) error {
	return ScanFrom(ctx, c, Listing{From: Key{Space: space}}, visit)
}

// ScanFrom is the part of Store.Scan that begins at from. It walks the slots in order and reads
// each from its owner of the moment, so it meets every record once even while slots move.
func ScanFrom(ctx context.Context, s Store, from Listing, visit func(name string, r Record) error) error {
	for passes := from.PassesLocks; from.Slot < Slots; {
		Yield(ctx, s, from.Slot, PriorityOf(ctx))
		from.PassesLocks = passes
		page, err := s.List(ctx, from)
		for i := 0; i < len(page.Entries) && err == nil; i++ {
			err = visit(page.Entries[i].Name, page.Entries[i].Record)
		}
		if err != nil {
			return err
		}
		from = page.Next
	}
	return nil
}

// List implements Store. A scan that goes on from a page's Next fails with ErrOtherGeneration in any but the one in which it began.
func (c *Client) List(ctx context.Context, from Listing) (page Page, _ error) {
	if err := (Key{Space: from.From.Space}).Validate(); err != nil {
		return page, err
	}
	answer, err := c.list(ctx, from)
	if err != nil {
		return page, err
	}
	if err := page.Parse(answer.Value); err != nil {
		return page, outcome.Refused("store: reading a page: %w", err)
	}
	page.keepToOwner(from.Slot, c.routes.Load().owner)
	if page.Next.start, err = c.checkScan(ctx, from, answer.Revision); err != nil {
		return Page{}, err
	}
	return page, nil
}

// keepToOwner ends a page that began at the slot first where the map's owner changes.
// A shard that was recovered may go on into slots that it has long given away.
func (p *Page) keepToOwner(first int, owner *slotTable) {
	for end := first; end < min(p.Next.Slot+1, Slots); end++ {
		if owner[end] != owner[first] {
			p.Next = Listing{From: Key{Space: p.Next.From.Space}, Slot: end}
			p.Entries = slices.DeleteFunc(p.Entries, func(e Entry) bool { return p.Key(e).Slot() >= end })
			return
		}
	}
}

// list reads one page.
func (c *Client) list(ctx context.Context, from Listing) (Answer, error) {
	select {
	case c.listings <- struct{}{}:
		defer func() { <-c.listings }()
	case <-ctx.Done():
		return Answer{}, outcome.Refused("store: waiting for other scans: %w", ctx.Err())
	}
	return c.run(ctx, &operation{listing: &from, op: OpList, slot: from.Slot})
}
