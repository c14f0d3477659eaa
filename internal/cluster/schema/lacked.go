package schema

import (
	"slices"
	"strings"
)

var unescapeName = strings.NewReplacer("%25", "%", "%2E", ".")

// NameIn returns the name under which f is stored, if it is a member of the struct at parent.
func (f Field) NameIn(parent string) (name string, isMember bool) {
	return unescapeName.Replace(f.Path[strings.LastIndexByte(f.Path, '.')+1:]), f.Path != "" && parentOf(f.Path) == parent
}

// lacked returns Use.Lacked.
func (c *Catalog) lacked(t Table) []Field {
	f := t.Forms[0]
	declared := byPath(f.Fields)
	return slices.DeleteFunc(slices.Clone(c.fields(t.Name, f.Number)), func(field Field) bool {
		_, declares := declared[field.Path]
		return declares
	})
}
