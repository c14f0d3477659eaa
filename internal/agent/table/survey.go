package table

import (
	"context"
	"fmt"
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// IsName reports whether a space of the store can be a table.
func IsName(space string) bool { return validName.MatchString(space) }

// Survey reads a whole table, and returns each set of current forms that some
// record has. It needs no declaration. A malformed record is passed over, since no
// choice of build would make it readable.
func Survey(ctx context.Context, store kv.Store, name string) (sets [][]schema.ID, err error) {
	var set []schema.ID
	err = store.Scan(ctx, name, func(_ string, record kv.Record) error {
		forms, _ := parseRecord(record.Value)
		set = set[:0]
		for _, f := range forms {
			if f.current {
				set = append(set, f.id)
			}
		}
		if len(set) > 0 && !slices.ContainsFunc(sets, func(seen []schema.ID) bool { return slices.Equal(seen, set) }) {
			sets = append(sets, slices.Clone(set))
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("reading table %q: %w", name, err)
	}
	return sets, nil
}
