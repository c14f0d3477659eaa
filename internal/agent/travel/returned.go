package travel

import (
	"errors"
	"reflect"
	"slices"

	"github.com/placewell/placewell/internal/base/outcome"
)

// returned is the error that a caller gets for a whole tree. os.IsTimeout, and the usual
// assertion to net.Error, look only at its type. So a timeout is a true copy, if errors.Is
// loses nothing by that. A link with a Timeout method would not do, since errors.As would
// then stop at the link, and give it out in place of the copy.
func (l *link) returned() error {
	if l.Timeout && l.needsNoLink() {
		if copied := l.faithful(); copied != nil && !errors.Is(copied, outcome.ErrRefused) {
			return copied
		}
	}
	return l.asError()
}

// occurrences are the packages whose errors describe one failed operation, so that one
// which is not a package-level variable is no sentinel.
var occurrences = []string{"io/fs", "net", "net/http", "net/url", "os"}

// needsNoLink reports whether no error of the tree is an outcome, is partial, or may
// be a sentinel made at run time, which only its link recognises.
func (l *link) needsNoLink() bool {
	t := typeAt(l.Type)
	if t == nil || l.Refused || l.Unknown || l.Lost != "" {
		return false
	}
	if t.Kind() == reflect.Pointer && l.Value.Variable.Place == 0 && !slices.Contains(occurrences, t.Elem().PkgPath()) {
		return false
	}
	return !slices.ContainsFunc(l.Causes, func(cause *link) bool { return cause == nil || !cause.needsNoLink() })
}
