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

// Survey reads a whole table, and returns the Sets of its records. It needs no declaration.
func Survey(ctx context.Context, store kv.Store, name string) ([][]schema.Form, error) {
	var found FormSets
	err := walk.All(ctx, store, name, func(ctx context.Context, from kv.Listing, _ int) (kv.Listing, bool, error) {
		page, err := store.List(ctx, from)
		for _, e := range page.Entries {
			found.Add(e.Value)
		}
		return page.Next, false, err
	})
	if err != nil {
		return nil, fmt.Errorf("reading table %q: %w", name, err)
	}
	return found.Sets(), nil
}

// FormSets gathers the forms that stored records have. It is safe for concurrent use.
type FormSets struct {
	mu   sync.Mutex
	seen [][]form
}

// Add passes over a malformed record, since no choice of build would make it readable.
func (s *FormSets) Add(record []byte) {
	forms, err := parseRecord(record)
	sameName := func(a, b form) bool { return a.hash == b.hash && a.number == b.number && a.stale == b.stale }
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && !slices.ContainsFunc(s.seen, func(other []form) bool { return slices.EqualFunc(forms, other, sameName) }) {
		s.seen = append(s.seen, forms)
	}
}

// Sets returns each set of forms that some record has, the current ones first.
func (s *FormSets) Sets() [][]schema.Form {
	s.mu.Lock()
	defer s.mu.Unlock()
	sets := make([][]schema.Form, len(s.seen))
	for i, forms := range s.seen {
		for _, f := range forms {
			sets[i] = append(sets[i], f.schema())
		}
	}
	return sets
}

func (f form) schema() schema.Form {
	if f.hash == 0 {
		return schema.Numbered(f.number)
	}
	return schema.Form{ID: f.hash, Label: "another build's type", Stale: f.stale}
}
