package shard

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/engine"
	"github.com/placewell/placewell/internal/store/kv"
)

// Slots move a span at a time, from a giver to a taker:
//
//  1. The giver starts to log the keys that change in the span, and goes on serving it.
//  2. The taker drops what an earlier attempt left, and takes the rows, page by page.
//  3. It takes the rows of the logged keys, until one page has them all, or a few pages always would.
//  4. The giver releases the span. Nobody owns it, so clients wait.
//  5. The taker takes the rest of the log with the grant, which makes it the owner.
//  6. The giver drops its rows.
//
// Invariant: each row below the taker's cursor is as the giver has it, or its key is in the log above the cursor.
// A page is applied only at the cursor from which it was read, so it may come late, twice or from two servers.
// All progress is in the two shards' rows, so any server can go on. A new generation starts the copy again.

const (
	// moveWidth is the most slots in a move. It keeps the logged writes few, but each move costs a commit for each space.
	moveWidth = 4096
	// The size of a page, which the taker's writes queue behind. It may go over by a few rows.
	transferRows  = 512
	smallPageRows = 128
	transferBytes = 256 << 10
	// transferSpaces is how many spaces a page may span, and fetchedRows how many logged keys are read at once.
	transferSpaces = 16
	fetchedRows    = 32
	// loggedRows is how much of the log a page may cover. A hot key is in it many times.
	loggedRows = 16 * transferRows
	// Clients may have to wait for lastPages of the log, if busy records fill them again as fast as they are sent.
	lastPages = 16
	// The giver releases a span once the taker's clock lags by no more than lagWaited. Beyond lagMadeUp it starts again.
	lagWaited millis = 15
	lagMadeUp millis = 10_000
)

// outgoing is the state of a giver's move. The span is copying, then settings.leaving, and then granted.
type outgoing struct {
	id               uint64 // is 0 until the move has been numbered in this generation
	copying, granted kv.Span
	released         millis
	// pause is how much longer the shard's clock stands still; see Release.
	pause time.Duration
}

// Giving reports whether the shard has slots to give up.
func (v *View) Giving() bool { return v.settings.giving && v.head.format >= generationFormat }

// Move returns the move that the shard is making, whose ID is 0 if there is none.
func (v *View) Move() kv.Move {
	s := &v.settings
	return kv.Move{Giver: s.index, Layout: s.shards.Layout(), Span: s.moving(), Generation: v.generation.number, Began: v.generation.began, ID: s.out.id}
}

// BeginMove starts to move the lowest slots that belong to another shard, unless some are moving already.
func (b *Batch) BeginMove() kv.Move {
	s := &b.settings
	if b.Giving() && s.out.id == 0 {
		if s.moving() == (kv.Span{}) {
			first := s.surplus()[0]
			s.out.copying = kv.Span{From: first.From, To: min(first.To, first.From+moveWidth, s.shards.RunOf(first.From).To)}
		}
		s.out.id, s.out.released = b.nextID(), b.now()
		b.saveSettings()
	}
	return b.Move()
}

// Restart voids a move's copy, and its log.
func (b *Batch) Restart(move kv.Move) {
	if b.Move() == move && b.settings.out.copying == move.Span {
		b.settings.out.id = b.nextID()
		b.saveSettings()
	}
}

// logChange notes a key that is being changed in the span that is being copied.
func (b *Batch) logChange(key string) {
	if copying := b.settings.out.copying; copying.To != 0 && copying.Has(slotOf(key)) {
		b.set(numberedKey(changeTag, b.nextID()), []byte(key))
	}
}

// Opening returns the first transfer of a move.
func Opening(move kv.Move) kv.Transfer { return kv.Transfer{Move: move, To: []byte(recordTag)} }

// Copying reports whether a cursor has yet to reach the log.
func Copying(cursor []byte) bool { return strings.HasPrefix(string(cursor), recordTag) }

// Transfer returns the page at a cursor of the shard's Move, and about how many pages of the log follow it.
func (v *View) Transfer(cursor []byte, small bool) (page kv.Transfer, pagesLeft int) {
	s, pagesLeft := &v.settings, math.MaxInt
	page = kv.Transfer{Move: v.Move(), From: cursor, Time: v.now(), Calendar: v.head.calendar.date, Revision: v.head.revision, Floor: s.floor, Fenced: s.fenced}
	if Copying(cursor) {
		v.packRows(&page, small)
	} else {
		pagesLeft = v.packChanges(&page)
	}
	if s.leaving == page.Move.Span {
		page.Released, page.Grant = s.out.released, pagesLeft == 0
	}
	return page, pagesLeft
}

// A Chase follows the pages of a move's log.
type Chase struct{ near int }

// Over is told how many pages follow each one, and reports whether it is time for Release.
func (c *Chase) Over(pagesLeft int) bool {
	if c.near++; pagesLeft > lastPages {
		c.near = 0
	}
	return pagesLeft == 0 || c.near > 2*lastPages
}

func (v *View) packRows(page *kv.Transfer, small bool) {
	room := transferRows
	if small {
		room = smallPageRows
	}
	page.To = page.From
	for spaces := 0; spaces < transferSpaces && room > 0 && len(page.Rows) < transferBytes; spaces++ {
		from, to := string(page.To), ""
		if key, err := splitKey(from); spaces == 0 && err == nil {
			to = position(key.Space, page.Move.Span.To, "") // Most pages go on in the space of the last, which spares a search.
		} else {
			from, to = v.NextRows(page.Move.Span, from)
		}
		if from == "" {
			page.To = []byte(numberedKey(changeTag, page.Move.ID))
			return
		}
		if rows := v.scanUpTo(from, to, room, transferBytes-len(page.Rows)); len(rows) > 0 {
			packed := v.pack(page, rows)
			page.To, room = []byte(rows[packed-1].Key+"\x00"), room-packed
		}
	}
}

// packChanges sends a row only for the last of its key's entries, so a record costs no more for being written often.
func (v *View) packChanges(page *kv.Transfer) (pagesLeft int) {
	log, last := v.scan(string(page.From), after(changeTag), loggedRows), map[string]string{}
	if page.To = page.From; len(log) == 0 {
		return 0
	}
	for _, entry := range log {
		last[string(entry.Value)] = entry.Key
	}
	log = slices.DeleteFunc(log, func(entry engine.Row) bool { return last[string(entry.Value)] != entry.Key })
	packed := 0
	for ; packed < min(len(log), transferRows) && len(page.Rows) < transferBytes; packed++ {
		if packed%fetchedRows == 0 {
			var keys []string
			for _, entry := range log[packed:min(packed+fetchedRows, len(log))] {
				keys = append(keys, string(entry.Value))
			}
			v.fetch(keys)
		}
		key := string(log[packed].Value)
		v.pack(page, []engine.Row{{Key: key, Value: v.row(key)}})
		page.To = []byte(log[packed].Key + "\x00")
	}
	if len(v.scan(log[len(log)-1].Key+"\x00", after(changeTag), 1)) > 0 {
		return math.MaxInt
	}
	return (len(log) - 1) / packed
}

// pack adds rows to a page until it is full, and returns how many. A row that names a time on
// this shard's clock goes with its whole value, and with its age in place of the time of its write.
func (v *View) pack(page *kv.Transfer, rows []engine.Row) (packed int) {
	var tails []string
	leases, size := map[int]stored{}, len(page.Rows)
	for ; packed < len(rows) && size < transferBytes; packed++ {
		var s stored
		v.check(rows[packed].Key, s.parse(rows[packed].Value))
		size += len(rows[packed].Key) + len(rows[packed].Value) + 4
		if s.expires() {
			leases[packed] = s
		}
		if tail := v.tailKey(s); tail != "" {
			tails, size = append(tails, tail), size+s.tailSize
		}
	}
	v.fetch(tails)
	page.Rows = slices.Grow(page.Rows, size-len(page.Rows))
	for i, row := range rows[:packed] {
		if s, expires := leases[i]; expires {
			r := v.record(s)
			row.Value = (&stored{revision: r.Revision, value: r.Value, expiry: s.expiry, written: ceil(r.Age), parts: s.parts}).encode()
			if r.Revision == 0 && s.noParts() {
				row.Value = nil
			}
		}
		page.Rows = field.AppendBytes(field.AppendBytes(page.Rows, row.Key), row.Value)
	}
	return packed
}

// Release stops serving a move's span, if the taker can serve it at once.
//
// A record that has expired here must not come back there. So the taker accepts the grant only once its copies are as
// old as the records were at the release. Where a slow page or an election has left them younger, this shard's clock,
// which may always be slow, first stands still to make that up. Clients then need not wait for it.
func (b *Batch) Release(move kv.Move, taker kv.Progress) {
	s := &b.settings
	if b.Move() != move || s.out.copying != move.Span {
		return
	}
	switch lag := b.now() - min(b.now(), taker.Aged); {
	case lag > lagMadeUp:
		b.Restart(move)
	case lag > lagWaited:
		s.out.pause = duration(lag)
	default:
		s.owned, s.leaving, s.out = s.owned.without(move.Span), move.Span, outgoing{id: move.ID, released: b.now()}
	}
	b.saveSettings()
}

// advance moves the shard's clock on, unless it is to stand still.
func (b *Batch) advance(elapsed time.Duration) {
	if paused := min(elapsed, b.settings.out.pause); paused > 0 {
		b.settings.out.pause -= paused
		elapsed -= paused
		b.saveSettings()
	}
	b.head.now += elapsed
}

// NoteGrant records that the taker owns a move's span. From then on the rows here are no copy of it.
func (b *Batch) NoteGrant(move kv.Move) {
	if s := &b.settings; b.Move() == move {
		s.owned, s.leaving, s.out = s.owned.without(move.Span), kv.Span{}, outgoing{id: move.ID, granted: move.Span}
		b.saveSettings()
	}
}

// Granted returns the span of a move, if all that is left is to drop its rows.
func (v *View) Granted(move kv.Move) []kv.Span {
	if v.Move() != move || v.settings.out.granted != move.Span {
		return nil
	}
	return []kv.Span{move.Span}
}

// DropLog drops some of the log that no move needs, starting at the key from. It returns where to go on, or "".
func (b *Batch) DropLog(from string) string {
	to := numberedKey(changeTag, b.settings.out.id)
	if b.settings.out.granted != (kv.Span{}) {
		to = after(changeTag)
	}
	if first := b.scan(max(from, changeTag), to, 1); len(first) > 0 {
		return b.drop(first[0].Key, to)
	}
	return ""
}

// EndMove forgets a move whose rows have been dropped.
func (b *Batch) EndMove(move kv.Move) {
	if b.Granted(move) != nil {
		b.settings.out = outgoing{}
		b.saveSettings()
	}
}
