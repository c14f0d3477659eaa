package table

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/placewell/placewell/internal/cluster/schema"
)

// A CopyEraser takes a table's erased values out of the records that it had earlier. It is safe for concurrent use.
type CopyEraser struct {
	use schema.Use
	// sources has a use for each field that the operator has named, and met those that some record has had.
	sources map[string]schema.Use
	met     sync.Map
}

// NewCopyEraser is for records that have the given sets of forms. Sources are the fields from which conversions
// made the erased ones. Only the operator knows those, so nil is refused if there may be any.
func NewCopyEraser(use schema.Use, holds [][]schema.Form, sources []string) (*CopyEraser, error) {
	erased, numbers := use.Converted(slices.Concat(holds...))
	if len(erased) > 0 && sources == nil {
		return nil, fmt.Errorf("some records are of schema number %d, and %s was erased after their conversion; "+
			`name the fields that it was made from with --without, or give --without "" if there are none`, numbers[0], strings.Join(erased, " and "))
	}
	e := &CopyEraser{use: use, sources: map[string]schema.Use{}}
	for _, path := range sources {
		e.sources[path] = use.Only(path, numbers)
	}
	return e, nil
}

// Edit returns a record as it is to be copied.
func (e *CopyEraser) Edit(record []byte) (_ []byte, err error) {
	for path, use := range e.sources {
		if _, met := e.met.Load(path); !met && hasErased(record, use) {
			e.met.Store(path, true)
		}
	}
	for _, use := range e.sources {
		if record, err = WithoutErased(record, use); err != nil {
			return nil, err
		}
	}
	return WithoutErased(record, e.use)
}

func hasErased(record []byte, use schema.Use) bool {
	forms, _ := parseRecord(record) // Editing it reports the error.
	return slices.ContainsFunc(forms, func(f form) bool {
		number, known := f.numberIn(use.Numbers)
		left, err := withoutErased(f.data, f.erasedBy(use, number), use.Nestings[number])
		return known && err == nil && len(left) < len(f.data)
	})
}

// CheckSources fails if a source was in none of the records that have been edited, since it may be misspelt.
func (e *CopyEraser) CheckSources() error {
	for path := range e.sources {
		if _, met := e.met.Load(path); !met {
			return fmt.Errorf("--without names %q, but no record that was converted before an erasure has that field", path)
		}
	}
	return nil
}
