package table

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
	"github.com/placewell/placewell/internal/store/walk"
)

// IsName reports whether a space of the store can be a table.
func IsName(space string) bool { return validName.MatchString(space) }

// HasSchema reports whether a space can be a table, or hold the arguments of tasks.
func HasSchema(space string) bool { return IsName(strings.TrimPrefix(space, queue.SpacePrefix)) }

// Survey reads a whole table, and returns each set of forms that some record has, the
// current ones first. It needs no declaration. A malformed record is passed over, since no
// choice of build would make it readable.
func Survey(ctx context.Context, store kv.Store, name string) (sets [][]schema.Form, err error) {
	var seen [][]form
	sameName := func(a, b form) bool { return a.hash == b.hash && a.number == b.number && a.stale == b.stale }
	var mu sync.Mutex
	err = walk.All(ctx, store, name, func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		page, err := store.List(ctx, from)
		mu.Lock()
		defer mu.Unlock()
		for _, e := range page.Entries {
			forms, err := parseRecord(e.Value)
			if err == nil && !slices.ContainsFunc(seen, func(other []form) bool { return slices.EqualFunc(forms, other, sameName) }) {
				seen = append(seen, forms)
			}
		}
		return page.Next, false, err
	})
	if err != nil {
		return nil, fmt.Errorf("reading table %q: %w", name, err)
	}
	sets = make([][]schema.Form, len(seen))
	for i, forms := range seen {
		for _, f := range forms {
			sets[i] = append(sets[i], f.schema())
		}
	}
	return sets, nil
}

func (f form) schema() schema.Form {
	if f.hash == 0 {
		return schema.Numbered(f.number)
	}
	return schema.Form{ID: f.hash, Label: "another build's type", Stale: f.stale}
}
