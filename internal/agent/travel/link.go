package travel

import (
	"reflect"
	"slices"
)

// A link is what crosses of one error in a tree. A tree is a list in which each link refers
// only to earlier ones, by index, and the root is last. So it has no cycle, and an error that
// is both a cause and a field of another crosses once.
type link struct {
	// Text may be cut short, and Digest is that of the whole.
	Text   string
	Digest uint64
	// Shape is nil if its type is declared.
	Type  typeID
	Shape *shape
	// Sentinel is set if it was a declared sentinel. Matches lists that, and those that its Is method accepted.
	Sentinel sentinelID
	Matches  []sentinelID
	// Value is set if its type is declared, unless Lost says why it could not be encoded.
	// Within it, each field of type error is a position in Fields.
	Value  []byte
	Lost   string
	Causes []int
	Fields []int
	// Conversions are what its As method gave for declared types.
	Conversions []conversion
	Methods     methods
	// Timeout and Temporary are the answers of those methods.
	Timeout, Temporary bool
	// Rest marks a link that stands for errors beyond maxLinks. It has their Matches and nothing else.
	Rest bool
}

type conversion struct {
	To   typeID
	Link int
}

// methods says which of the methods that the standard library looks for an error had.
type methods struct{ Is, As, Joins, Timeout, Temporary bool }

type (
	wrapper   interface{ Unwrap() error }
	joiner    interface{ Unwrap() []error }
	matcher   interface{ Is(error) bool }
	converter interface{ As(any) bool }
	timeout   interface{ Timeout() bool }
	temporary interface{ Temporary() bool }
)

var errorType = reflect.TypeFor[error]()

func has[Method any](err error) bool {
	_, ok := any(err).(Method)
	return ok
}

func methodsOf(err error) methods {
	return methods{
		Is: has[matcher](err) && !matchesOnlyBuiltIns(reflect.TypeOf(err)), As: has[converter](err),
		Joins: has[joiner](err), Timeout: has[timeout](err), Temporary: has[temporary](err),
	}
}

func (l *link) references() []int {
	all := slices.Concat(l.Causes, l.Fields)
	for _, c := range l.Conversions {
		all = append(all, c.Link)
	}
	return all
}

func textOf(err error) string {
	text := "an error that cannot be printed" // as for most nil pointers
	safely(func() { text = err.Error() })
	return text
}

func causesOf(err error) (causes []error) {
	safely(func() {
		switch err := err.(type) { //nolint:errorlint // it is about this error, not its tree
		case arrived:
			causes = err.self().causes()
		case wrapper:
			causes = []error{err.Unwrap()}
		case joiner:
			causes = slices.Clone(err.Unwrap())
		}
	})
	return slices.DeleteFunc(causes, func(cause error) bool { return cause == nil })
}
