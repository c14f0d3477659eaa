package table

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// opaque returns the item of a time, a big.Int or a value that marshals itself. The type must be able to read that.
func (r *jsonReader) opaque(p *part, plain any) (item []byte, err error) {
	members, _ := plain.(*object)
	text, isText := plain.(string)
	switch {
	case writesCBOR(p.typ) && !r.exact:
		return readInexactly(p, plain)
	case writesCBOR(p.typ) || p.typ == bigIntType || plain == nil || members != nil && r.exact:
		item, err = appendExact(nil, plain)
	case isText && p.isTime:
		item, err = readTime(p, storedText(text))
	case isText:
		item = bytesItem(nil, text)
	}
	if err == nil && (item == nil || p.unmarshal(item) == nil) {
		err = misfit(p.typ, plain)
	}
	return item, err
}

// bytesItem returns nil unless text is base64.
func bytesItem(prefix []byte, text string) []byte {
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return appendBytes(prefix, data)
}

// readTime reverses zone.suffix. It may return nil for what is no time.
func readTime(p *part, text string) (_ []byte, err error) {
	var z zone
	for kind, mark := range zoneMarks {
		if before, marked := strings.CutSuffix(text, "]"+mark); marked {
			text, z.kind = before+"]", kind
			break
		}
	}
	if before, name, hasZone := strings.Cut(text, "["); hasZone && strings.HasSuffix(name, "]") {
		text, z.name = before, strings.TrimSuffix(name, "]")
	}
	item := appendText(nil, text)
	if p.typ != timeType {
		item = bytesItem(nil, text)
	}
	if z.name == "" || item == nil {
		return item, nil
	}
	if z.kind == 0 {
		value := p.unmarshal(item)
		if value == nil {
			return nil, nil
		}
		if z, err = unmarkedZone(z.name, *embedded[time.Time](reflect.ValueOf(value).Elem())); err != nil {
			return nil, err
		}
	}
	prefix, err := appendZone(nil, z)
	return append(prefix, item...), err
}

// unmarkedZone returns the zone that a name alone stands for, as v0.9.0 exported it.
func unmarkedZone(name string, t time.Time) (zone, error) {
	database := zone{zoneOfDatabase, name}
	if strings.Contains(name, "/") {
		return database, nil
	}
	located := t.In(database.locate(t))
	if start, end := located.ZoneBounds(); start.IsZero() && end.IsZero() { // Both readings have one offset for ever.
		return zoneOf(located), nil
	}
	return zone{}, fmt.Errorf("the zone %.80q may be the database's, whose offset changes, or a fixed one of that name; end the time with %s or %s",
		name, zoneMarks[zoneOfDatabase], zoneMarks[zoneOfOffset])
}

// A line without the mark "exact" comes from v0.9.0 or from an operator. It does not say whether 20 is an integer or a float, nor
// whether "AQID" is text or bytes. Such a value is read only if its type leaves no choice: among the items that would be
// printed so, and that the methods write back, all must stand for one value. The choices are tried one at a time.

// maxTriedBytes bounds the bytes of all the items that are tried for one value.
const maxTriedBytes = 16 << 20

var errAmbiguous = errors.New(`export the table again, or spell the value as an export does and give the line "exact":true`)

func ambiguous(t reflect.Type, plain any) error {
	text, _ := json.Marshal(plain) // It came from JSON.
	return fmt.Errorf("%.80s could be more than one %s; %w", text, t, errAmbiguous)
}

// readInexactly returns the item of a value that has methods for CBOR.
func readInexactly(p *part, plain any) (found []byte, _ error) {
	var first any
	_, isText := plain.(string)
	for choice, choices, tried := 0, 0, 0; choice <= choices; choice++ {
		s := speller{choice: choice}
		item, err := s.spell(nil, plain)
		if err != nil {
			return nil, err
		}
		choices, tried = s.choices, tried+len(item)
		written := writtenBack(p, item, plain)
		switch {
		case written == nil && choice == 0 && !isText:
			return nil, misfit(p.typ, plain)
		case tried > maxTriedBytes:
			return nil, ambiguous(p.typ, plain)
		case written == nil:
		case s.unclear || found != nil && !reflect.DeepEqual(p.unmarshal(written), first):
			return nil, ambiguous(p.typ, plain)
		case found == nil:
			found, first = written, p.unmarshal(written)
		}
	}
	if found == nil {
		return nil, misfit(p.typ, plain)
	}
	return found, nil
}

// writtenBack returns what p's methods write once they have read an item, or nil unless that would be printed as plain.
func writtenBack(p *part, item []byte, plain any) []byte {
	value := p.unmarshal(item)
	if value == nil {
		return nil
	}
	written, err := cbor.Marshal(value)
	if err != nil {
		return nil
	}
	if printed, err := plainValue(written); err != nil || !sameJSON(printed, plain) {
		return nil
	}
	return written
}

// A speller writes one of the items that plainValue prints alike. It takes the likeliest part everywhere, but for one choice.
type speller struct {
	// choice counts from 1, so that 0 takes none. Choices counts those that it has met.
	choice, choices int
	// unclear is set if some part may stand for an item that cannot be made from it.
	unclear bool
}

// diagnosedValue and diagnosedName match what plainValue prints for such items.
var (
	diagnosedValue = regexp.MustCompile(`(?s)^(\d+|simple)\(.*\)$`)
	diagnosedName  = regexp.MustCompile(`(?s)^(true|false|null|undefined|NaN|-?Infinity|-?\d+\.\d+(e[-+]\d+)?|h'.*'|\[.*\]|\{.*\}|\d+\(.*\))$`)
)

// either appends the likely item, unless one of the others is the speller's choice.
func (s *speller) either(buf, likely []byte, others ...[]byte) []byte {
	for _, other := range others {
		if s.choices++; s.choices == s.choice {
			likely = other
		}
	}
	return append(buf, likely...)
}

func (s *speller) spell(buf []byte, plain any) (_ []byte, err error) {
	switch plain := plain.(type) {
	case nil:
		return s.either(buf, []byte{cborNull}, []byte{cborUndefined}), nil
	case string:
		s.unclear = s.unclear || diagnosedValue.MatchString(plain)
		return s.either(buf, appendText(nil, storedText(plain)), printedAsText(plain)...), nil
	case json.Number:
		likely, err := appendNumber(nil, plain)
		f, _ := plain.Float64() // One that is out of range is not printed as plain.
		return s.either(buf, likely, floatItems(f)...), err
	case []any:
		buf = appendHead(buf, cborArray, uint64(len(plain)))
		for i := 0; i < len(plain) && err == nil; i++ {
			buf, err = s.spell(buf, plain[i])
		}
		return buf, err
	case *object:
		buf = appendHead(buf, cborMap, uint64(len(plain.names)))
		for i := 0; i < len(plain.names) && err == nil; i++ {
			buf, err = s.spell(s.name(buf, plain.names[i]), plain.values[plain.names[i]])
		}
		return buf, err
	}
	return appendExact(buf, plain)
}

func (s *speller) name(buf []byte, name string) []byte {
	s.unclear = s.unclear || name == rawMember || diagnosedName.MatchString(name)
	if _, err := strconv.ParseInt(name, 10, 64); err == nil {
		number, _ := appendNumber(nil, json.Number(name)) // It is an integer.
		return s.either(buf, appendText(nil, name), number)
	}
	return appendText(buf, storedText(name))
}

// printedAsText returns the items other than text that are printed as a string.
func printedAsText(text string) (items [][]byte) {
	if item := bytesItem(nil, text); item != nil {
		items = append(items, item)
	}
	if f, named := namedFloats[text]; named {
		items = append(items, floatItems(f)...)
	}
	if _, err := time.Parse(time.RFC3339, text); err == nil {
		items = append(items, appendText([]byte{cborTag}, text))
	}
	return items
}

func floatItems(f float64) [][]byte {
	return [][]byte{
		binary.BigEndian.AppendUint64([]byte{cborFloat64}, math.Float64bits(f)),
		binary.BigEndian.AppendUint32([]byte{cborFloat32}, math.Float32bits(float32(f))),
	}
}
