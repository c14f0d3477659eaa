package table

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

type sample struct {
	Name  string `json:"name"`
	When  time.Time
	Parts map[string][]*sample
}

// recordOf returns the record that a Put of value makes, if there was none.
func recordOf(d *Declaration, use schema.Use, value any) []byte {
	return must.Get(d.write(must.Get(d.forms[0].encode(value)), 0, stored{}, use, true))
}

// hashedRecordOf returns the record that v0.6.0 made of value.
func hashedRecordOf(d *Declaration, value any) []byte {
	head := binary.BigEndian.AppendUint64([]byte{hashedFormat, 1}, uint64(d.forms[0].ID))
	return field.AppendBytes(head, must.Get(d.forms[0].encode(value)))
}

func declareSample() *Declaration {
	return Declare("sample", reflect.TypeFor[sample](), Options{Number: 2, Private: true})
}

// If this fails, the records in existing stores have become unreadable.
func TestTheStoredFormatIsFixed(t *testing.T) {
	const data = "a3645768656e781e313937302d30312d30315430303a30303a30312e3030303030303030355a646e616d656161655061727473a1616281f6"
	value := &sample{"a", time.Unix(1, 5).UTC(), map[string][]*sample{"b": {nil}}}
	d := declareSample()
	for want, record := range map[string][]byte{
		// The schema's number and the erasure come before the value.
		"03" + "02" + "09" + data: recordOf(d, schema.Use{Erasures: []schema.Erasure{{Stamp: 9}}}, value),
		// The hash and the length of the one current form do.
		"0101" + "214cde87ab24c7ab" + "38" + data: hashedRecordOf(d, value),
	} {
		if got := hex.EncodeToString(record); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
		if got, err := decode[sample](d, record, schema.Use{}); err != nil || !reflect.DeepEqual(&got, value) {
			t.Errorf("%s reads as %v, %v", want, got, err)
		}
	}
}

func TestFingerprintsFollowWhatIsStored(t *testing.T) {
	type id int64
	type inner struct{ B string }
	same := [][]any{
		{struct{ A int64 }{}, struct{ A id }{}, struct {
			Renamed int64 `cbor:"A"`
		}{}},
		{struct{ A, B string }{}, struct{ B, A string }{}, struct {
			inner
			A string
		}{}},
		{struct{ B int64 }{}}, {struct{ A int32 }{}}, {struct{ A *int64 }{}}, {struct{ A []int64 }{}},
		{struct{ A [1]int64 }{}}, {struct{ A time.Time }{}}, {struct{ A string }{}}, {int64(0)},
	}
	groups := map[uint64]int{}
	for group, values := range same {
		for i, value := range values {
			f, err := newFormat(reflect.TypeOf(value), 0)
			if err != nil {
				t.Fatal(err)
			}
			if was, seen := groups[uint64(f.ID)]; seen != (i > 0) || seen && was != group {
				t.Errorf("%T is in group %d; its fingerprint was seen before: %v, in group %d", value, group, seen, was)
			}
			groups[uint64(f.ID)] = group
		}
	}
}

func TestTheCacheIsBoundedAndKeepsWhatIsInUse(t *testing.T) {
	var g recordCache
	hot := kv.Key{Name: "hot"}
	for i := uint64(1); i < 100_000; i++ {
		g.put(kv.Key{Name: fmt.Sprint(i)}, kv.Record{Revision: i, Value: make([]byte, 16)})
		if i%5000 == 1 {
			g.put(hot, kv.Record{Revision: i})
		}
		if g.get(hot).Revision == 0 || len(g.young)+len(g.old) > 2*generationBytes/cacheEntryOverhead {
			t.Fatalf("after %d keys: %d are kept, and the hot one is %+v", i, len(g.young)+len(g.old), g.get(hot))
		}
	}
}

func FuzzRecord(f *testing.F) {
	d := declareSample()
	value := &sample{"a", time.Unix(1, 5).In(time.FixedZone("EST", -18000)), map[string][]*sample{"b": {{}}}}
	f.Add(recordOf(d, schema.Use{}, value))
	f.Add(hashedRecordOf(d, value))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Inspect(data, nil)
		next, err := d.edit(data, schema.Use{}, false, func(any) error { return nil })
		if err != nil {
			return
		}
		if _, err := d.open(next, schema.Use{}, false); err != nil {
			t.Fatalf("wrote a record that cannot be read: %v", err)
		}
	})
}

func TestAFormNamesThePackagesOfItsOpaqueTypes(t *testing.T) {
	f, err := newFormat(reflect.TypeFor[struct{ From, To netip.Addr }](), 0)
	if err != nil || f.Opaque != "net/netip.Addr" {
		t.Errorf("got %+v, %v", f, err)
	}
}
