package table

import (
	"encoding/hex"
	"fmt"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

type sample struct {
	Name  string `json:"name"`
	When  time.Time
	Parts map[string][]*sample
}

var ownForm = rule{Rule: schema.Rule{Write: 1}}

func declareSample() *Declaration {
	return Declare("sample", reflect.TypeFor[sample](), Options{Number: 2, Private: true})
}

// If this fails, the records in existing stores have become unreadable.
func TestTheStoredFormatIsFixed(t *testing.T) {
	const want = "0101" + "214cde87ab24c7ab" + "38" + // one current form: its schema, length and CBOR
		"a3645768656e781e313937302d30312d30315430303a30303a30312e3030303030303030355a646e616d656161655061727473a1616281f6" +
		"0000000000000007" + "01" + "01" // and a stale one
	value := &sample{"a", time.Unix(1, 5).UTC(), map[string][]*sample{"b": {nil}}}
	data, err := declareSample().write(value, []form{{id: 7, current: true, data: []byte{1}}}, ownForm)
	if got := hex.EncodeToString(data); err != nil || got != want {
		t.Errorf("got %s and %v", got, err)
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
	seed, _ := d.write(&sample{"a", time.Unix(1, 5), map[string][]*sample{"b": {{}}}}, []form{{id: 7, current: true, data: []byte{1}}}, ownForm)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		forms, err := parseRecord(data)
		if err != nil {
			return
		}
		value, err := d.read(forms)
		if err != nil {
			return
		}
		if data, err = d.write(value, forms, ownForm); err != nil {
			return
		}
		if forms, err = parseRecord(data); err == nil {
			_, err = d.read(forms)
		}
		if err != nil {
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

func TestARecordIsPackedOnlyIfItMustBeAndMayBe(t *testing.T) {
	large := make([]byte, 600<<10)
	forms, packing := []form{{id: 1, current: true, data: large}, {id: 2, data: large}}, rule{Rule: schema.Rule{Pack: true}}
	if _, err := ownForm.encode(forms); err == nil {
		t.Error("it was packed although a build that cannot read it is kept")
	}
	if alone, _ := packing.encode(forms[:1]); alone[0] != recordFormat {
		t.Error("a record that fits was packed")
	}
	packed, _ := packing.encode(forms)
	if got, err := parseRecord(packed); err != nil || !reflect.DeepEqual(got, forms) || len(packed) != leastPacked {
		t.Errorf("%d bytes gave %d forms: %v", len(packed), len(got), err)
	}
	for _, damaged := range [][]byte{packed[:1], packed[:20]} {
		if _, err := parseRecord(damaged); err == nil {
			t.Errorf("its first %d bytes were accepted", len(damaged))
		}
	}
}
