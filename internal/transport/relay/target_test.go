package relay

import (
	"net/http"
	"net/url"
	"reflect"
	"testing"
)

func FuzzATargetIsParsedAsPackageURLDoes(f *testing.F) {
	for _, target := range []string{"", "*", "/", "//host/a", "/a?", "/a??", "/a?b?", "?a", "a/b", "/a%2Fb?c=%zz", "http://host/a?b"} {
		f.Add(target)
	}
	for c := range 256 {
		f.Add("/a" + string([]byte{byte(c)}) + "b")
		f.Add("/a?b" + string([]byte{byte(c)}))
	}
	f.Fuzz(func(t *testing.T, target string) {
		got, err := ParseTarget(http.MethodGet, target, new(url.URL))
		want, wantErr := url.ParseRequestURI(target)
		if !reflect.DeepEqual(got, want) || (err == nil) != (wantErr == nil) {
			t.Errorf("%q gave %#v, %v; want %#v, %v", target, got, err, want, wantErr)
		}
	})
}
