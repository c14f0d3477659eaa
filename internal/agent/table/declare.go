package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// validName leaves every other space of the store to the runtime.
var validName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_.-]{0,127}$`)

var errBadName = errors.New("a name must be a letter and up to 127 letters, digits, '_', '.' or '-'")

// Options is what may be said about one form of a table.
type Options struct {
	Number uint64
	// From converts from ever older forms.
	From []Conversion
	// Merges leads from ever older hashed schemas to the oldest form.
	Merges []Merge
	// KeepFor, if set, is how long a record is kept after its last write.
	KeepFor *time.Duration
	// MaxAge, if set, makes it a copied table.
	MaxAge *time.Duration
	// Trusted has the types whose marshalling methods may drop the stored bytes that they do not write back.
	Trusted []reflect.Type
	// Private keeps the table out of Declared.
	Private bool
}

// A Conversion leads from an older form to the next newer one, and perhaps back.
// Its functions take and return pointers to values.
type Conversion struct {
	Old, New reflect.Type
	Up, Down func(from any) any
	// Options is about the older form.
	Options Options
}

// A Declaration is one table as this program sees it. It is immutable once it is in use. It has no
// exported methods, so that a public type can embed it.
type Declaration struct {
	// zeros has pointers to zero values of its type. Recent decodes into one, which spares it an allocation.
	zeros sync.Pool

	schema schema.Table
	// forms matches schema.Forms, and conversions[i] joins forms i and i+1.
	forms       []*format
	conversions []Conversion
	merges      []mergeStep
	indexes     []*Index
	err         error
	inUse       atomic.Bool
	// undeferred is how many more Puts are made at once.
	undeferred atomic.Int32
	// undefined has the indexes that defineIndexes has yet to add, under defining.
	undefined []*Index
	defining  sync.Mutex
	// trusted is Options.Trusted.
	trusted []reflect.Type
	// ownCode is set if it has conversions, or types whose marshalling methods are the program's.
	ownCode bool
	// checked names its checkedTypes.
	checked []string
}

// Any is implemented by whatever embeds a *Declaration.
type Any interface{ declaration() *Declaration }

func (d *Declaration) declaration() *Declaration { return d }

var registry struct {
	sync.Mutex
	tables      []Any
	badCounters error
}

// Declare adds a table of values of type t to the program. A mistake in it is
// reported by Declared and by each operation.
func Declare(name string, t reflect.Type, options Options) *Declaration {
	return declare("", name, t, options)
}

// declare is Declare for a table whose space has a prefix.
func declare(prefix, name string, t reflect.Type, options Options) *Declaration {
	d := &Declaration{schema: schema.Table{Name: prefix + name, Writable: 1}}
	if !validName.MatchString(name) {
		d.err = errBadName
	} else {
		d.err = cmp.Or(d.addForms(t, options), d.setExpiry(options.KeepFor), d.setMaxAge(options.MaxAge), d.trust(options.Trusted))
	}
	if d.err == nil {
		d.findOwnCode()
		for _, t := range d.checkedTypes() {
			d.checked = append(d.checked, t.String())
		}
	}
	if !options.Private {
		registry.Lock()
		defer registry.Unlock()
		registry.tables = append(registry.tables, d)
	}
	return d
}

func (d *Declaration) setExpiry(keepFor *time.Duration) error {
	if keepFor == nil {
		return nil
	}
	if *keepFor < time.Second || *keepFor > kv.MaxExpiry {
		return fmt.Errorf("state.KeepFor takes from a second to ten years, and not %v", *keepFor)
	}
	d.schema.KeepFor = *keepFor
	return nil
}

func (d *Declaration) addForms(t reflect.Type, options Options) error {
	for pending, merges := options.From, options.Merges; ; {
		f, err := newFormat(t, options.Number)
		if err != nil {
			return err
		}
		d.forms, d.schema.Forms = append(d.forms, f), append(d.schema.Forms, f.Form)
		if len(pending) == 0 {
			return d.addMerges(merges)
		}
		c := pending[0]
		switch {
		case c.New != t:
			return fmt.Errorf("a conversion leads to %s where one to %s is needed; list conversions newest first", c.New, t)
		case c.Options.Number >= options.Number:
			return fmt.Errorf("%s is converted from %s, so it needs a higher number; add state.Number(%d) to its options, "+
				"or delete the state.From if it only adds or removes fields, or use state.Merge if v0.6.0 or older made the change", t, c.Old, c.Options.Number+1)
		case c.Options.KeepFor != nil:
			return errors.New("state.KeepFor is an option of the table, and not of state.From")
		case c.Options.MaxAge != nil:
			return errors.New("state.Copied is an option of the table, and not of state.From")
		case c.Up == nil:
			return fmt.Errorf("the conversion from %s to %s is nil", c.Old, t)
		case len(d.forms) == maxForms:
			return fmt.Errorf("it has more than %d forms; delete the conversions from those that have been swept", maxForms)
		case c.Down != nil && d.schema.Writable == len(d.forms):
			d.schema.Writable++
		}
		d.conversions, merges = append(d.conversions, c), slices.Concat(c.Options.Merges, merges)
		t, options, pending = c.Old, c.Options, slices.Concat(c.Options.From, pending[1:])
	}
}

// Declared describes the program's tables, in order of name.
func Declared() ([]schema.Table, error) {
	described, err := Describe(registered())
	registry.Lock()
	defer registry.Unlock()
	return described, errors.Join(err, registry.badCounters)
}

func registered() []Any {
	registry.Lock()
	defer registry.Unlock()
	return slices.Clone(registry.tables)
}

// Describe is Declared for the given tables. Several declarations may share a
// name only if they agree on the forms.
func Describe(tables []Any) ([]schema.Table, error) {
	var described []schema.Table
	var problems []error
	for _, each := range tables {
		d := each.declaration()
		d.defineIndexes()
		i, found := slices.BinarySearchFunc(described, d.schema, func(a, b schema.Table) int {
			return strings.Compare(a.Name, b.Name)
		})
		switch {
		case d.err != nil:
			problems = append(problems, fmt.Errorf("table %q: %w", d.schema.Name, d.err))
		case !found:
			described = slices.Insert(described, i, d.schema)
		case described[i].KeepFor != d.schema.KeepFor:
			problems = append(problems, fmt.Errorf("table %q is declared twice, with a different state.KeepFor", d.schema.Name))
		case described[i].MaxAge != d.schema.MaxAge:
			problems = append(problems, fmt.Errorf("table %q is declared twice, with a different state.Copied", d.schema.Name))
		case !slices.Equal(described[i].Indexes, d.schema.Indexes):
			problems = append(problems, fmt.Errorf("table %q is declared twice, with different indexes", d.schema.Name))
		case !described[i].Equal(d.schema):
			problems = append(problems, fmt.Errorf("table %q is declared twice, differently: as %s and as %s",
				d.schema.Name, described[i].Forms[0].Label, d.forms[0].Label))
		}
	}
	return described, errors.Join(append(problems, checkCopiedCount(described))...)
}

func (d *Declaration) key(name string) kv.Key { return kv.Key{Space: d.schema.Name, Name: name} }

// fail adds the table and key to err, and tells the request if it is unknown.
func (d *Declaration) fail(ctx context.Context, key string, err error) error {
	return outcome.Note(ctx, d.describe(key, err))
}

func (d *Declaration) describe(key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("table %q, key %.80q: %w", d.schema.Name, key, err)
}
