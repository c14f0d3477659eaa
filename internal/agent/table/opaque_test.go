package table

import (
	"net/url"
	"reflect"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

func TestAURLThatWouldReadBackAsAnotherIsRefused(t *testing.T) {
	f := must.Have(newFormat(reflect.TypeFor[url.URL](), 0))(t)
	for u, stored := range map[url.URL]bool{
		{Path: "//a/b"}: false, {Scheme: "mailto", Path: "a@b"}: false, {Path: "/a", RawQuery: "b#c"}: false,
		{}: true, {Path: "/a b"}: true, {Scheme: "https", Host: "h", Path: "a"}: true, {Scheme: "mailto", Opaque: "a@b"}: true,
		*must.Get(url.Parse("https://u:p@h/a%2Fb?c#d%20e")): true,
	} {
		if _, err := f.encode(&u); (err == nil) != stored {
			t.Errorf("%#v: %v", u, err)
		}
	}
}
