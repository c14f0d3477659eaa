package table

import "github.com/placewell/placewell/internal/cluster/schema"

// WithoutErased returns a stored record without the fields that use erases. It needs no declaration.
func WithoutErased(record []byte, use schema.Use) ([]byte, error) {
	if len(use.Erasures) == 0 {
		return record, nil
	}
	forms, err := parseRecord(record)
	for _, f := range forms {
		number, known := f.numberIn(use.Numbers)
		if !known || f.stale {
			continue
		}
		if f.data, err = withoutErased(f.data, f.erasedBy(use, number), use.Nestings[number]); err != nil {
			return nil, err
		}
		f.number = number
		return f.record() // Any other forms may hold the same values.
	}
	return record, err
}

// erasedBy returns the paths that were erased after f, whose schema has the given number, was written.
func (f form) erasedBy(use schema.Use, number uint64) (paths []string) {
	for _, e := range use.Erasures {
		if e.Stamp > f.erased && e.Number == number {
			paths = append(paths, e.Path)
		}
	}
	return paths
}
