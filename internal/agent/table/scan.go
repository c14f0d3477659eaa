package table

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

const (
	// A page ends once its records have scanBytes, which bounds the memory that it takes.
	scanBytes = 4 << 20
	// A cursor is cursorMark and the page's last key. The mark tells the empty key from no cursor.
	cursorMark = "k"
)

// ErrBadCursor marks a cursor that no scan gave.
var ErrBadCursor = errors.New("the cursor does not come from an earlier page")

var errPageFull = errors.New("the page is full")

// Scan gives add the next records of a table, at most limit of them, and returns the cursor
// for those that follow, or "" if none do. The records pass the cache by, since they would
// push out those that requests use.
func Scan[T any](ctx context.Context, d *Declaration, cursor string, limit int, add func(key string, value T)) (next string, err error) {
	s, err := enter(ctx, d, "", false)
	defer s.end()
	var last string
	count, size := 0, 0
	visit := func(key string, record kv.Record) error {
		if count == limit || size >= scanBytes {
			return errPageFull
		}
		value, err := decode[T](d, record.Value, s.use(d))
		if err != nil {
			return fmt.Errorf("key %.80q: %w", key, err)
		}
		add(key, value)
		last, count, size = key, count+1, size+len(key)+len(record.Value)
		return nil
	}
	switch after, valid := parseCursor(cursorMark, cursor); {
	case err != nil:
	case s.txn != nil:
		err = errors.New("a transaction cannot scan, since a scan is no snapshot; use state.Outside")
	case limit < 1:
		err = fmt.Errorf("the limit is %d, and must be at least 1", limit)
	case cursor == "":
		err = s.config.Store.Scan(ctx, d.schema.Name, visit)
	case valid:
		err = s.config.Store.ScanAfter(ctx, d.key(after), visit)
	default:
		err = ErrBadCursor
	}
	switch {
	case err == nil:
		return "", nil
	case errors.Is(err, errPageFull):
		return cursorMark + base64.RawURLEncoding.EncodeToString([]byte(last)), nil
	}
	return "", outcome.Note(ctx, fmt.Errorf("scanning table %q: %w", d.schema.Name, err))
}

func parseCursor(mark, cursor string) (after string, valid bool) {
	encoded, marked := strings.CutPrefix(cursor, mark)
	key, err := base64.RawURLEncoding.DecodeString(encoded)
	return string(key), marked && err == nil && len(key) <= kv.MaxName
}
