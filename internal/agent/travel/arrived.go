package travel

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/placewell/placewell/internal/agent/codec"
	"github.com/placewell/placewell/internal/base/outcome"
)

// A tree is an error that has crossed. It is immutable.
type tree struct {
	links   []link
	witness Witness
}

// A node is one error of a tree.
type node struct {
	tree  *tree
	index int
}

// A node is handed out as a type whose methods are like the original's.
type (
	wrapping struct{ node }
	joining  struct{ node }
	timed    struct{ wrapping }
	netError struct{ timed }
)

// arrived is any of those types.
type arrived interface{ self() node }

// arrive returns the error that a caller gets. It shows its Timeout method only if it is a timeout, for
// os.IsTimeout. Otherwise errors.As would stop at it, and not give the copy of a declared net.Error.
func arrive(links []link, witness Witness) error {
	root := node{&tree{links, witness}, len(links) - 1}
	if root.link().Timeout {
		return root.standIn()
	}
	return root.plain()
}

func (n node) self() node        { return n }
func (n node) link() *link       { return &n.tree.links[n.index] }
func (n node) at(index int) node { return node{n.tree, index} }
func (n node) Error() string     { return n.link().Text }

func (t timed) Timeout() bool      { return t.link().Timeout }
func (e netError) Temporary() bool { return e.link().Temporary }

func (j joining) Unwrap() []error { return j.causes() }

func (w wrapping) Unwrap() error {
	switch l := w.link(); {
	case len(l.Causes) == 0:
		return nil
	case l.Methods.Joins:
		return joining(w) // It is timed, and a type has only one Unwrap.
	default:
		return w.at(l.Causes[0]).plain()
	}
}

func (n node) causes() []error {
	causes := make([]error, len(n.link().Causes))
	for i, index := range n.link().Causes {
		causes[i] = n.at(index).plain()
	}
	return causes
}

func (n node) plain() error {
	switch l := n.link(); {
	case l.Methods.Joins:
		return joining{n}
	case len(l.Causes) > 0:
		return wrapping{n}
	}
	return n
}

// standIn is plain, with the methods Timeout and Temporary if the original had them.
func (n node) standIn() error {
	switch m := n.link().Methods; {
	case m.Timeout && m.Temporary:
		return netError{timed{wrapping{n}}}
	case m.Timeout:
		return timed{wrapping{n}}
	}
	return n.plain()
}

// A builder makes one copy of a declared value.
type builder struct {
	*declarations
	// fields holds each error that was put in a field, at any depth.
	fields map[node]error
}

// build returns the receiver's own sentinel, or a new copy of a declared value, or else nil.
func (b *builder) build(n node) (built error) {
	l := n.link()
	if l.Sentinel != 0 {
		return b.sentinels[l.Sentinel]
	}
	form := b.types[b.typesByID[l.Type]]
	if form == nil || l.Shape != nil || l.Lost != "" {
		return nil
	}
	safely(func() {
		value, err := form.codec.Decode(l.Value, func(data []byte) (error, error) {
			if len(data) == 0 {
				return nil, nil
			}
			position, _ := binary.Uvarint(data)
			if position >= uint64(len(l.Fields)) {
				return nil, codec.ErrCorrupt
			}
			return b.field(n.at(l.Fields[position])), nil
		})
		if err == nil {
			built = form.from(value)
		}
	})
	return built
}

// field returns what a field holds. That is the true error if it is declared, since the methods of its holder may compare it or test its type.
func (b *builder) field(n node) error {
	if b.fields[n] != nil {
		return b.fields[n]
	}
	err := b.build(n)
	// The call ran, so nothing in its error may match ErrRefused.
	refused := slices.Contains(n.link().Matches, b.ids[outcome.ErrRefused]) || n.link().Sentinel != 0 && errors.Is(err, outcome.ErrRefused)
	if err == nil || refused {
		err = n.standIn()
	}
	if b.fields == nil {
		b.fields = map[node]error{}
	}
	b.fields[n] = err
	return err
}
