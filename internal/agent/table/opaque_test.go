package table

import (
	"encoding/json"
	"net/url"
	"reflect"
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
