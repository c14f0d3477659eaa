// Package header holds an HTTP header as a list. A gateway looks at a few of a header's
// names and passes the rest on, for which a map costs more than it saves.
package header

import (
	"net/http"
	"slices"
	"strings"
)

// Field is a name with all its values. As in an http.Header, it may have none.
type Field struct {
	Name   string
	Values []string
}

// List has each name once, in sorted order.
type List []Field

// Of returns the fields of h, in the memory of room if they fit.
func Of(h http.Header, room List) List {
	l := room[:0]
	for name, values := range h {
		l = append(l, Field{name, values})
	}
	l.Sort()
	return l
}

// Sort puts in order a list that was appended to.
func (l List) Sort() {
	if len(l) > 1 {
		slices.SortFunc(l, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	}
}

// Values returns the values of a name, which is spelt as in the list.
func (l List) Values(name string) []string {
	for i := range l {
		if l[i].Name == name {
			return l[i].Values
		}
	}
	return nil
}

// Joined returns all the lines of a name as one.
func (l List) Joined(name string) string {
	if values := l.Values(name); values != nil {
		return strings.Join(values, ", ")
	}
	return ""
}

// Set adds a name, or replaces its values. It is quickest if names come in order.
func (l List) Set(name string, values []string) List {
	at := len(l)
	for at > 0 && l[at-1].Name >= name {
		at--
	}
	if at == len(l) || l[at].Name != name {
		l = append(l, Field{})
		for i := len(l) - 1; i > at; i-- {
			l[i] = l[i-1]
		}
	}
	l[at] = Field{name, values}
	return l
}

// Without removes a field, in place.
func (l List) Without(name string) List {
	return slices.DeleteFunc(l, func(f Field) bool { return f.Name == name })
}

// CopyTo sets the list's names in h, which may then outlive the list's memory.
func (l List) CopyTo(h http.Header) {
	for _, f := range l {
		h[f.Name] = slices.Clone(f.Values)
	}
}
