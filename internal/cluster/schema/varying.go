package schema

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/store/kv"
)

// A type whose methods write one value in several ways cannot show that it has read all of some stored bytes. It needs no
// proof of the bytes that its own build wrote, and must declare what it understands once another may have written any.

// own returns Use.Own for a version that is being admitted.
func (c *Catalog) own(t Table) []string {
	var inherited []string
	if r, last := c.lastCut(t.Name); r != nil && t.sameBuild(last) {
		inherited = r.Uses[t.Name].Own
	}
	own := slices.DeleteFunc(slices.Clone(t.Varying), func(name string) bool { return c.holdsType(t, name) && !slices.Contains(inherited, name) })
	if len(own) == 0 {
		return nil
	}
	return own
}

// lastCut returns the last release that has written a table, and its declaration. It returns nil if that has been forgotten.
func (c *Catalog) lastCut(table string) (*Release, Table) {
	for i, r := range slices.Backward(c.Releases) {
		if t, ok := r.table(table); ok && r.Phase != Admitted {
			return &c.Releases[i], t
		}
	}
	return nil, Table{}
}

func (t Table) sameBuild(other Table) bool { return t.Build != 0 && t.Build == other.Build }

// isRestarted reports whether a version has later ones, and all of them have its binary.
func (c *Catalog) isRestarted(version uint64, t Table) (is bool) {
	for _, r := range c.Releases {
		if other, _ := r.table(t.Name); r.Version > version {
			if is = t.sameBuild(other); !is {
				return false
			}
		}
	}
	return is
}

// changeableVarying returns those of Varying whose stored values a program can change. It only ever sends and reads a task's argument.
func (t Table) changeableVarying() []string {
	if strings.HasPrefix(t.Name, kv.QueuePrefix) {
		return nil
	}
	return t.Varying
}

// disown records that a table may have been given the records of any build.
func (c *Catalog) disown(table string) {
	for i, r := range c.Releases {
		if use := r.Uses[table]; use.Own != nil {
			use.Own, c.Releases[i].Uses = nil, maps.Clone(r.Uses)
			c.Releases[i].Uses[table] = use
		}
	}
}

// checkVarying refuses a build that could change no stored value of some type.
func (c *Catalog) checkVarying(t Table, consent Consent) error {
	if last, _ := c.last(t.Name); consent.Rollback || t.sameBuild(last) {
		return nil
	}
	own := c.own(t)
	types := slices.DeleteFunc(slices.Clone(t.changeableVarying()), func(name string) bool { return slices.Contains(own, name) })
	if len(types) == 0 {
		return nil
	}
	return fmt.Errorf("%w: the marshalling methods of %s may write one value in several ways, so they cannot show that they read all that "+
		"another build has stored, and every write that changes such a value would be refused; give the type the method Understands, "+
		"or pass --allow-breaking if no write changes one", ErrBreaking, strings.Join(types, " and "))
}

// holdsType reports whether the records that t reads may hold a type that marshals itself.
func (c *Catalog) holdsType(t Table, name string) bool {
	return slices.ContainsFunc(t.Forms, func(f Form) bool {
		stored := c.fields(t.Name, f.Number)
		if len(stored) == 0 { // The records are hashed, or only a survey has seen them.
			stored = f.Fields
		}
		return c.holds(t, f) && hasType(stored, name)
	})
}

// hasType reports whether one of fields has the named type, which may be an element or a key.
func hasType(fields []Field, name string) bool {
	named := regexp.MustCompile(`(^|\W)` + regexp.QuoteMeta(name) + `($|\W)`)
	return slices.ContainsFunc(fields, func(f Field) bool { return f.Package != "" && named.MatchString(f.Type) })
}
