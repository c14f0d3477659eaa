package table

import (
	"crypto/rand"
	"encoding/json"
	"net/url"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAURLThatWouldReadBackAsAnotherIsRefused(t *testing.T) {
	type link struct{ url.URL }
	type outerLink struct{ link }
	for u, stored := range map[url.URL]bool{
		{Path: "//a/b"}: false, {Scheme: "mailto", Path: "a@b"}: false, {Path: "/a", RawQuery: "b#c"}: false,
		{}: true, {Path: "/a b"}: true, {Scheme: "https", Host: "h", Path: "a"}: true, {Scheme: "mailto", Opaque: "a@b"}: true,
		*must.Get(url.Parse("https://u:p@h/a%2Fb?c#d%20e")): true,
	} {
		for _, value := range []any{&u, &link{u}, &outerLink{link{u}}} {
			f := must.Have(newFormat(reflect.TypeOf(value).Elem(), 0))(t)
			if _, err := f.encode(value); (err == nil) != stored {
				t.Errorf("%#v: %v", value, err)
			}
		}
	}
}

// A lowerLink has a method of its own, which changes the URL that it embeds.
type lowerLink struct{ url.URL }

func (l *lowerLink) MarshalBinary() ([]byte, error) { return []byte(strings.ToLower(l.String())), nil }

func TestATypeThatEmbedsAURLMayRespellIt(t *testing.T) {
	f := must.Have(newFormat(reflect.TypeFor[lowerLink](), 0))(t)
	must.Have(f.encode(&lowerLink{url.URL{Scheme: "https", Host: "Example.com"}}))(t)
}

// A tally guards its map with a lock that its type does not show.
type tally struct{ counts map[int]int }

var tallyLock sync.Mutex

func (t *tally) MarshalBinary() ([]byte, error) {
	tallyLock.Lock()
	defer tallyLock.Unlock()
	return json.Marshal(t.counts)
}

func (t *tally) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, &t.counts) }

// The race detector sees any other read, and without it the process usually ends.
func TestAValueThatMarshalsItselfIsReadOnlyByItsMethods(t *testing.T) {
	f, shared := must.Have(newFormat(reflect.TypeFor[*tally](), 0))(t), &tally{map[int]int{}}
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for i := range 200 {
				tallyLock.Lock()
				shared.counts[i]++
				tallyLock.Unlock()
				if _, err := f.encode(&shared); err != nil {
					t.Error(err)
				}
			}
		})
	}
	users.Wait()
}

// A seesaw has weight on one side. Marshalling it calls tilt, which stands for another goroutine.
// A blank one would not read back as blank, and so may be left out.
type seesaw struct {
	left, right byte
	read        bool
	tilt        func()
}

func (s *seesaw) MarshalBinary() ([]byte, error) {
	if s.tilt != nil {
		s.tilt()
	}
	tallyLock.Lock()
	defer tallyLock.Unlock()
	return []byte{s.left, s.right}, nil
}

func (s *seesaw) UnmarshalBinary(data []byte) error {
	s.left, s.right, s.read = data[0], data[1], true
	return nil
}

type playground struct {
	A, B seesaw `cbor:",omitempty"`
}

func TestAnOptionalFieldThatChangesMeanwhileLeavesARecordWhole(t *testing.T) {
	f, shared := must.Have(newFormat(reflect.TypeFor[playground](), 0))(t), new(playground)
	if data := must.Have(f.encode(shared))(t); len(data) != 1 {
		t.Errorf("blank fields were stored, as %x", data)
	}
	shared.A.tilt = func() { shared.B.left = 1 }
	if back := must.Have(f.decode(must.Have(f.encode(shared))(t)))(t).(*playground); back.B.left != 1 {
		t.Errorf("it read back as %+v", back)
	}
}

// The race detector sees any other read, and without it the field is usually left out.
func TestAnOptionalFieldIsNotTakenForBlankWhileItIsWritten(t *testing.T) {
	f, shared := must.Have(newFormat(reflect.TypeFor[playground](), 0))(t), &playground{A: seesaw{left: 1}}
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for range 200 {
				tallyLock.Lock()
				left, right := shared.A.left, shared.A.right
				shared.A.left, shared.A.right = 0, 0
				runtime.Gosched()
				shared.A.left, shared.A.right = right, left
				tallyLock.Unlock()
				if data, err := f.encode(shared); err != nil || len(data) == 1 {
					t.Errorf("it was stored as %x, %v", data, err)
					return
				}
			}
		})
	}
	users.Wait()
}

// A sealed is stored with a nonce.
type sealed struct{ set bool }

func (*sealed) MarshalBinary() ([]byte, error) { return []byte(rand.Text()), nil }

func (s *sealed) UnmarshalBinary([]byte) error {
	s.set = true
	return nil
}

func TestABlankOptionalFieldWhoseMethodsVaryStaysBlank(t *testing.T) {
	type card struct {
		PIN sealed `cbor:",omitzero"`
	}
	f := must.Have(newFormat(reflect.TypeFor[card](), 0))(t)
	for _, stored := range []card{{}, {sealed{true}}} {
		if back := must.Have(f.decode(must.Have(f.encode(&stored))(t)))(t).(*card); *back != stored {
			t.Errorf("%v read back as %v", stored, *back)
		}
	}
}

// A cachedSeal remembers what it was last stored as.
type cachedSeal struct{ stored string }

func (c *cachedSeal) UnmarshalBinary(data []byte) error {
	c.stored = string(data)
	return nil
}

func (c *cachedSeal) MarshalBinary() ([]byte, error) {
	c.stored = rand.Text()
	return []byte(c.stored), nil
}

func TestABlankOptionalFieldThatCachesItsEncodingStaysBlank(t *testing.T) {
	type card struct {
		PIN cachedSeal `cbor:",omitzero"`
	}
	f := must.Have(newFormat(reflect.TypeFor[card](), 0))(t)
	if back := must.Have(f.decode(must.Have(f.encode(&card{}))(t)))(t).(*card); back.PIN.stored != "" {
		t.Error("it read back as set")
	}
}
