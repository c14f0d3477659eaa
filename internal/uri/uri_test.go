package uri

import (
	"net/url"
	"testing"
)

func FuzzParseAgreesWithPackageURL(f *testing.F) {
	for _, target := range []string{"", "*", "?q", "/?", "/??", "//host/a", "/a%2Fb", "/%zz", "http://host/a?b"} {
		f.Add(target)
	}
	for c := range 256 {
		text := string([]byte{byte(c)})
		f.Add("/a" + text + "b?c" + text)
		f.Add("/a?b" + text + "c")
	}
	f.Fuzz(func(t *testing.T, target string) {
		got := url.URL{Host: "stale"}
		err := Parse(target, &got)
		if want, wantErr := url.ParseRequestURI(target); (err == nil) != (wantErr == nil) || err == nil && got.String() != want.String() {
			t.Fatalf("%q gave %v, %v, not %v, %v", target, &got, err, want, wantErr)
		} else if err == nil && want.User == nil && got != *want {
			t.Fatalf("%q gave %#v, not %#v", target, got, *want)
		}
	})
}

func TestAPlainTargetAllocatesNothing(t *testing.T) {
	var u url.URL
	if n := testing.AllocsPerRun(10, func() { _ = Parse("/v1.2/Book_it-now?key=1&id=%41", &u) }); n > 0 {
		t.Errorf("%v allocations", n)
	}
}
