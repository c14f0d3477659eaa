package travel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// The limits on one error. docs/limits.md lists them.
const (
	maxLinks = 4096
	// Each text is cut at maxText, or at shortText once the texts before it have used allTexts.
	maxText, shortText, allTexts = 16 << 10, 256, 256 << 10
	// allValues bounds the encodings of its declared values together.
	allValues = 4 << 20
	// maxRest bounds the search for sentinels beyond maxLinks, which only an Unwrap without end reaches.
	maxRest = 1 << 20
)

var (
	errCycle    = errors.New("it has a cycle")
	errTooLarge = fmt.Errorf("an error may hold only %d errors, and %d MiB of declared values", maxLinks, allValues>>20)
)

// A capturer turns one error's tree into links.
type capturer struct {
	*declarations
	links []link
	// seen has the index of each error's link, or unfinished while its own are being made.
	seen                  map[identity]int
	textBytes, valueBytes int
}

const unfinished = -1

// An identity is equal for two errors only if they are alike. Unlike ==, it accepts every type.
type identity struct {
	key any
	// converted marks the result of an As method, whose own As method is not asked.
	converted bool
}

func identityOf(err error, converted bool) identity {
	if a, ok := err.(arrived); ok {
		return identity{key: a.self()}
	}
	switch v := reflect.ValueOf(err); {
	case isComparable(err):
		return identity{err, converted}
	case v.Kind() == reflect.Slice && v.Len() > 0:
		return identity{[...]any{v.Type(), v.Index(0).Addr().Interface(), v.Len()}, converted}
	}
	return identity{key: new(int)} // It crosses each time that it is met, within maxLinks.
}

func capture(err error) []link {
	c := capturer{declarations: declared(), seen: map[identity]int{}}
	c.add(err, false)
	return c.links
}

// add returns the index of err's link, or unfinished if err contains itself.
func (c *capturer) add(err error, converted bool) int {
	id := identityOf(err, converted)
	if index, seen := c.seen[id]; seen {
		return index
	}
	c.seen[id] = unfinished
	var l link
	if n, ok := id.key.(node); ok {
		l = c.passOn(n)
	} else {
		l = c.describe(err, converted)
	}
	index := c.append(l)
	c.seen[id] = index
	return index
}

func (c *capturer) append(l link) int {
	c.links = append(c.links, l)
	return len(c.links) - 1
}

func (c *capturer) full() bool { return len(c.seen) >= maxLinks }

// describe calls each of err's methods by itself, so that one which panics costs only its own answer.
func (c *capturer) describe(err error, converted bool) link {
	text := textOf(err)
	l := link{
		Text: c.cut(text), Digest: digestOf(text), Type: idOf(reflect.TypeOf(err)),
		Sentinel: c.idOf(err), Matches: c.matches(err), Methods: methodsOf(err),
	}
	if t, ok := err.(timeout); ok {
		safely(func() { l.Timeout = t.Timeout() })
	}
	if t, ok := err.(temporary); ok {
		safely(func() { l.Temporary = t.Temporary() })
	}
	l.Causes = c.addCauses(causesOf(err))
	if form := c.types[reflect.TypeOf(err)]; form == nil {
		l.Shape = shapeOf(reflect.TypeOf(err))
	} else if l.Sentinel == 0 {
		c.encode(&l, form, err)
	}
	if l.Methods.As && !converted {
		c.convert(&l, err)
	}
	return l
}

// passOn returns the link of an error that has crossed before, with what it refers to added to this tree.
func (c *capturer) passOn(n node) link {
	was := n.link()
	l := *was
	l.Text, l.Fields, l.Conversions = c.cut(l.Text), nil, nil
	l.Causes = c.addCauses(n.causes())
	for _, field := range was.Fields {
		l.Fields = append(l.Fields, c.addValue(n.at(field), false))
	}
	for _, each := range was.Conversions {
		l.Conversions = append(l.Conversions, conversion{each.To, c.addValue(n.at(each.Link), true)})
	}
	c.charge(&l)
	return l
}

func (c *capturer) cut(text string) string {
	limit := maxText
	if c.textBytes > allTexts {
		limit = shortText
	}
	text = text[:min(len(text), limit)]
	c.textBytes += len(text)
	return text
}

// matches returns the declared sentinels that err is by itself, without its causes.
func (c *capturer) matches(err error) (ids []sentinelID) {
	if a, ok := err.(arrived); ok {
		return slices.Clone(a.self().link().Matches)
	}
	if id := c.idOf(err); id != 0 {
		ids = append(ids, id)
	}
	if m, ok := err.(matcher); ok {
		for id, sentinel := range c.sentinels {
			safely(func() {
				if m.Is(sentinel) {
					ids = append(ids, id)
				}
			})
		}
	}
	return ids
}

// addCauses leaves out a cause that leads back to its own error, since a search would find nothing new there.
func (c *capturer) addCauses(causes []error) (indexes []int) {
	for i, cause := range causes {
		if c.full() {
			return append(indexes, c.addRest(causes[i:]))
		}
		if index := c.add(cause, false); index != unfinished {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// addValue is add for an error that is no cause, and so cannot be left out.
func (c *capturer) addValue(err error, converted bool) int {
	if _, seen := c.seen[identityOf(err, converted)]; !seen && c.full() {
		return c.addRest([]error{err})
	}
	return c.add(err, converted)
}

// addRest adds one link for errors that do not fit, so that the declared sentinels among them are still found.
func (c *capturer) addRest(rest []error) int {
	l := link{Text: "more errors, which were left out", Rest: true}
	seen := map[identity]bool{}
	for len(rest) > 0 && len(seen) < maxRest {
		err := rest[0]
		rest = rest[1:]
		if id := identityOf(err, false); !seen[id] {
			seen[id] = true
			l.Matches = append(l.Matches, c.matches(err)...)
			rest = append(rest, causesOf(err)...)
		}
	}
	slices.Sort(l.Matches)
	l.Matches = slices.Compact(l.Matches)
	return c.append(l)
}

// encode sets the link's Value, or else its Lost.
func (c *capturer) encode(l *link, form *errorForm, original error) {
	err := errors.New("a function that converts or marshals it panicked")
	safely(func() {
		l.Value, err = form.codec.Encode(form.to(original), func(buf []byte, field error) ([]byte, error) {
			if field == nil {
				return buf, nil
			}
			if _, seen := c.seen[identityOf(field, false)]; !seen && c.full() {
				return buf, errTooLarge
			}
			index := c.add(field, false)
			if index == unfinished {
				return buf, errCycle
			}
			l.Fields = append(l.Fields, index)
			return binary.AppendUvarint(buf, uint64(len(l.Fields)-1)), nil
		})
	})
	if err != nil {
		l.Value, l.Fields, l.Lost = nil, nil, c.cut(textOf(err))
	}
	c.charge(l)
}

func (c *capturer) charge(l *link) {
	if c.valueBytes+len(l.Value) > allValues {
		l.Value, l.Lost = nil, errTooLarge.Error()
	}
	c.valueBytes += len(l.Value)
}

// convert asks err's As method for each declared type. Package errors does not ask it for a type that err has.
func (c *capturer) convert(l *link, err error) {
	for t := range c.types {
		if reflect.TypeOf(err).AssignableTo(t) {
			continue
		}
		var value error
		absent := false
		safely(func() {
			target := reflect.New(t)
			absent = !err.(converter).As(target.Interface())
			value, _ = target.Elem().Interface().(error)
		})
		if absent {
			continue
		}
		index := unfinished
		if value != nil {
			index = c.addValue(value, true)
		}
		if index == unfinished {
			index = c.append(link{Lost: "an As method panicked, or gave a value that is no error or that contains itself"})
		}
		l.Conversions = append(l.Conversions, conversion{idOf(t), index})
	}
}
