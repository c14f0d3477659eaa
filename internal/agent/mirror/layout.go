package mirror

import (
	"slices"
	"strconv"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// A layout tells the structs in a decoded record from its maps, which look alike. Nil is a value of which nothing is declared.
type layout struct {
	// elem is set for a list or a map, and to for a pointer.
	elem, to *layout
	// members has a struct's fields, by the last parts of their paths.
	members map[string]*layout
	// added is set for a field that the old version does not declare.
	added bool
}

func (l *layout) pointee() *layout {
	for hops := 0; l != nil && l.to != nil && hops < maxDepth; hops++ { // A pointer may point to its own type.
		l = l.to
	}
	return l
}

func (l *layout) element() *layout {
	if l = l.pointee(); l == nil {
		return nil
	}
	return l.elem
}

func (l *layout) member(name string) *layout {
	if l = l.pointee(); l == nil {
		return nil
	}
	return l.members[schema.Path("", name)]
}

func (l *layout) isAdded() bool { return l != nil && l.added }

// layoutOf reads the types of a form's fields, such as map[string][]struct. There ^N stands for the type that is N levels further out.
func layoutOf(form control.StoredForm) (root *layout) {
	// open has, for each field, the types from the root to the innermost of its own.
	open := map[string][]*layout{}
	for _, field := range form.Fields {
		l := &layout{added: slices.Contains(form.Added, field.Path)}
		var around []*layout
		if field.Path == "" {
			root = l
		} else {
			dot := strings.LastIndexByte(field.Path, '.')
			if around = slices.Clip(open[field.Path[:max(dot, 0)]]); len(around) == 0 {
				continue
			}
			around[len(around)-1].members[field.Path[dot+1:]] = l
		}
		for rest := field.Type; l != nil; {
			if levels, err := strconv.Atoi(strings.TrimPrefix(rest, "^")); err == nil && levels > 0 && levels <= len(around) {
				l.to = around[len(around)-levels]
				break
			}
			around = append(around, l)
			switch {
			case strings.HasPrefix(rest, "*"):
				l.to = new(layout)
				l, rest = l.to, rest[1:]
			case strings.HasPrefix(rest, "["), strings.HasPrefix(rest, "map["):
				l.elem = new(layout)
				l, rest = l.elem, afterBrackets(rest)
			default:
				l.members, open[field.Path] = map[string]*layout{}, around
				l = nil
			}
		}
	}
	return root
}

// afterBrackets returns what follows the first pair, in which there may be others.
func afterBrackets(text string) string {
	depth := 0
	for i, c := range text {
		switch c {
		case '[':
			depth++
		case ']':
			if depth--; depth == 0 {
				return text[i+1:]
			}
		}
	}
	return ""
}
