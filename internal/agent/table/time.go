package table

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

// A time is stored as text in RFC 3339, which has its instant and its offset. The name of its zone
// is in tags before that text.
// Each tag's number is a byte for the kind of zone, and seven bytes of the name, filled with zeros.
const (
	zoneOfDatabase, zoneOfOffset = 0x7a, 0x7b
	zoneTagSize                  = 7
	maxZoneName                  = 9 * zoneTagSize
)

// zeroTime stands for the zero time where null would be taken for a nil pointer.
const zeroTime = "0001-01-01T00:00:00Z"

// A zone has no name if it is UTC, only an offset, or the local one, which is another on each machine.
type zone struct {
	kind byte
	name string
}

func zoneOf(t time.Time) zone {
	name := t.Location().String()
	abbreviation, offset := t.Zone()
	if t.Location() == time.Local || name == "UTC" && offset == 0 {
		return zone{}
	}
	// A name with a slash is the database's, even if this machine had only an offset for it.
	if start, end := t.ZoneBounds(); start.IsZero() && end.IsZero() && abbreviation == name && !strings.Contains(name, "/") {
		return zone{zoneOfOffset, name}
	}
	return zone{zoneOfDatabase, name}
}

// losesZone reports whether back is t but for the name of its zone.
func losesZone(t, back time.Time) bool {
	_, offset := t.Zone()
	_, offsetBack := back.Zone()
	return t.Equal(back) && offset == offsetBack && zoneOf(t).name != zoneOf(back).name
}

// wrapsTime reports whether t is a struct that only embeds a time.Time, and is stored by binary methods.
// Those have no place for a zone's name. Methods for CBOR are left alone, since an earlier build would give them the tags.
func wrapsTime(t reflect.Type) bool {
	return t != timeType && slices.Equal(marshallerOf(t), marshallers[1]) && embedded[time.Time](reflect.New(t).Elem()) != nil
}

// appendTime refuses seconds in an offset. RFC 3339 has none, and to round them would move the instant.
func appendTime(buf []byte, t time.Time) ([]byte, error) {
	text, err := t.AppendText(make([]byte, 0, len(time.RFC3339Nano)))
	_, offset := t.Zone()
	if offset%60 != 0 {
		err = errors.New("its zone is not a whole number of minutes from UTC")
	}
	z := zoneOf(t)
	if t.IsZero() && (offset == 0 && z.name == "" || err != nil) {
		return append(buf, cborNull), nil
	}
	buf, zoneErr := appendZone(buf, z)
	return appendText(buf, text), cmp.Or(zoneErr, err)
}

func appendZone(buf []byte, z zone) ([]byte, error) {
	if len(z.name) > maxZoneName || strings.Contains(z.name, "\x00") {
		return nil, fmt.Errorf("the name of its zone must be text of at most %d bytes", maxZoneName)
	}
	for name := z.name; name != ""; {
		number := [8]byte{z.kind}
		name = name[copy(number[1:], name):]
		buf = appendHead(buf, cborTag, binary.BigEndian.Uint64(number[:]))
	}
	return buf, nil
}

// readZone returns the zone that data begins with, if any, and what follows it.
func readZone(data []byte) (z zone, rest []byte) {
	for {
		number, rest, ok := readHead(data, cborTag)
		kind := byte(number >> (8 * zoneTagSize))
		if !ok || kind != zoneOfDatabase && kind != zoneOfOffset {
			return z, data
		}
		z.kind, data = kind, rest
		z.name += strings.TrimRight(string(binary.BigEndian.AppendUint64(nil, number)[1:]), "\x00")
	}
}

// decodeTime reads into v, which is a time.Time or wraps one.
func decodeTime(data []byte, v reflect.Value) (rest []byte, err error) {
	z, data := readZone(data)
	if major := data[0] & cborMajor; major != cborText && major != cborBytes {
		return nil, errOtherType
	}
	rest, err = decoding.UnmarshalFirst(data, v.Addr().Interface())
	if err != nil || z.name == "" {
		return rest, err
	}
	t := embedded[time.Time](v)
	*t = t.In(z.locate(*t))
	return rest, nil
}

// locations maps a name to its *time.Location. The zone database bounds it.
var locations sync.Map

// locate returns the zone's rules if this machine has them, and they give t its stored offset.
// Otherwise it returns that offset, under the zone's name.
func (z zone) locate(t time.Time) *time.Location {
	_, offset := t.Zone()
	if z.kind == zoneOfDatabase {
		location, known := locations.Load(z.name)
		if !known {
			if loaded, err := time.LoadLocation(z.name); err == nil {
				location, _ = locations.LoadOrStore(z.name, loaded)
			}
		}
		if location, ok := location.(*time.Location); ok {
			if _, now := t.In(location).Zone(); now == offset {
				return location
			}
		}
	}
	return time.FixedZone(z.name, offset)
}
