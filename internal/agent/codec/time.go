package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"time"
	_ "time/tzdata" // A zone must mean the same on every machine, whatever that has installed.
	"unsafe"
)

// A time travels as its instant and its zone, without the monotonic reading,
// which means nothing in another process.
//
//	time   8 bytes of Unix seconds, 4 of nanoseconds, zone
//	zone   a kind and, for the last two, 4 bytes of offset and the name
const (
	zoneUTC = iota
	zoneLocal
	zoneFixed
	zoneNamed // from the zone database, so that its rules travel too
	zoneNone  // a nil *time.Location
)

const (
	instantSize = 12
	// maxZones bounds the zones that are remembered, and maxZoneName their names.
	maxZones    = 2048
	maxZoneName = 255
)

var (
	errBadTime    = errors.New("bad time")
	errNoSuchZone = errors.New("a *time.Location travels by its name, and this machine's zone database lacks it or has other rules for it")
)

// timeCustom returns the custom for a type of package time, or one defined as it.
func timeCustom(t reflect.Type) *custom {
	switch {
	case t.Kind() == reflect.Struct && t.ConvertibleTo(reflect.TypeFor[time.Time]()):
		c := customOf(appendTime, decodeTime)
		c.arrive = func(v unsafe.Pointer) {
			t := (*time.Time)(v)
			*t = time.Unix(t.Unix(), int64(t.Nanosecond())).In(zoneOf(*t).location())
		}
		return c
	case t == reflect.TypeFor[*time.Location]():
		return customOf(appendLocation, decodeLocation)
	}
	return nil
}

func appendTime(buf []byte, t time.Time) ([]byte, error) {
	buf = binary.LittleEndian.AppendUint64(buf, uint64(t.Unix()))
	buf = binary.LittleEndian.AppendUint32(buf, uint32(t.Nanosecond()))
	return zoneOf(t).append(buf), nil
}

func decodeTime(data []byte) (time.Time, error) {
	if len(data) < instantSize {
		return time.Time{}, errBadTime
	}
	location, err := decodeZone(data[instantSize:])
	if err != nil || location == nil {
		return time.Time{}, errBadTime
	}
	seconds, nanos := binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint32(data[8:])
	t := time.Unix(int64(seconds), int64(nanos)).In(location)
	if data[instantSize] == zoneNamed {
		// A machine's own zone database comes before the program's, and may have other rules than the sender's.
		sent := int(int32(binary.LittleEndian.Uint32(data[instantSize+1:])))
		if _, offset := t.Zone(); offset != sent {
			t = t.In(time.FixedZone(location.String(), sent))
		}
	}
	return t, nil
}

func appendLocation(buf []byte, l *time.Location) ([]byte, error) {
	if l == nil {
		return append(buf, zoneNone), nil
	}
	z := zoneOf(time.Unix(0, 0).In(l))
	if z.kind == zoneNamed {
		z.offset = digestOfRules(l)
	}
	encoded := z.append(buf)
	_, err := decodeLocation(encoded[len(buf):])
	return encoded, err
}

// digestOfRules sums up a zone's offsets from 2000 to 2037. A location sends it in place of an offset.
func digestOfRules(l *time.Location) (digest int32) {
	last := math.MinInt
	for t := time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC).In(l); !t.IsZero() && t.Year() < 2037; {
		if _, offset := t.Zone(); offset != last {
			digest, last = (digest*31+int32(t.Unix()))*31+int32(offset), offset
		}
		_, end := t.ZoneBounds()
		if !end.IsZero() && !end.After(t) { // On a leap year's last day, package time gives the day's start.
			end = t.Add(24 * time.Hour)
		}
		t = end
	}
	return digest
}

// decodeLocation refuses a zone whose rules cannot be found, since no one offset stands for them.
func decodeLocation(data []byte) (*time.Location, error) {
	location, err := decodeZone(data)
	if err == nil && data[0] == zoneNamed {
		if _, found := loadedZones.Load(location.String()); !found || uint32(digestOfRules(location)) != binary.LittleEndian.Uint32(data[1:]) {
			return nil, fmt.Errorf("%w: %q", errNoSuchZone, location)
		}
	}
	return location, err
}

func decodeZone(data []byte) (*time.Location, error) {
	switch {
	case len(data) == 1 && (data[0] < zoneFixed || data[0] == zoneNone):
		return zone{kind: data[0]}.location(), nil
	case len(data) >= 5 && len(data) <= 5+maxZoneName && (data[0] == zoneFixed || data[0] == zoneNamed):
		return zone{data[0], int32(binary.LittleEndian.Uint32(data[1:])), string(data[5:])}.location(), nil
	}
	return nil, errBadTime
}

type zone struct {
	kind   byte
	offset int32
	name   string
}

func zoneOf(t time.Time) zone {
	switch t.Location() {
	case time.UTC:
		return zone{kind: zoneUTC}
	case time.Local:
		return zone{kind: zoneLocal}
	}
	abbreviation, offset := t.Zone()
	name := t.Location().String()
	z := zone{zoneNamed, int32(offset), name[:min(len(name), maxZoneName)]}
	if start, end := t.ZoneBounds(); start.IsZero() && end.IsZero() && abbreviation == name {
		z.kind = zoneFixed
	}
	return z
}

func (z zone) append(buf []byte) []byte {
	if buf = append(buf, z.kind); z.kind < zoneFixed {
		return buf
	}
	return append(binary.LittleEndian.AppendUint32(buf, uint32(z.offset)), z.name...)
}

var zones struct {
	sync.RWMutex
	known map[zone]*time.Location
}

// loadedZones maps a name to its *time.Location. Times are == only if their locations are one pointer,
// so a zone must arrive as the same one at any offset, and is never forgotten. The zone database bounds them.
var loadedZones sync.Map

// location returns the zone's rules or, on a machine that lacks them, its offset.
func (z zone) location() *time.Location {
	switch z.kind {
	case zoneUTC:
		return time.UTC
	case zoneLocal:
		return time.Local
	case zoneNone:
		return nil
	}
	zones.RLock()
	location := zones.known[z]
	zones.RUnlock()
	if location != nil {
		return location
	}
	location = time.FixedZone(z.name, int(z.offset))
	if z.kind == zoneNamed {
		if loaded, err := time.LoadLocation(z.name); err == nil {
			first, _ := loadedZones.LoadOrStore(z.name, loaded)
			location = first.(*time.Location)
		}
	}
	zones.Lock()
	defer zones.Unlock()
	if zones.known == nil || len(zones.known) >= maxZones {
		zones.known = map[zone]*time.Location{}
	}
	zones.known[z] = location
	return location
}
