package metrics

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/placewell/placewell/internal/base/must"
)

func TestVersionsThatDisagreeHideNothingElse(t *testing.T) {
	page := func(version, text string) Foreign {
		return must.Have(ParseForeign([]byte(text), "version", version))(t)
	}
	var r Registry
	r.SetForeign(func() []Foreign {
		return []Foreign{
			page("2", "# HELP a New.\n# TYPE a counter\na 2\n# TYPE b gauge\nb 2\n"),
			nil,
			page("1", "# HELP a Old.\n# TYPE a counter\na{z=\"x\"} 1\n# TYPE b counter\nb 1\n"),
		}
	})
	must.Pass(t, testutil.GatherAndCompare(r.withForeign(must.Have(ParseForeign([]byte("own 3\n")))(t)), strings.NewReader(`
# HELP a New.
# TYPE a counter
a{placewell_version="2"} 2
a{placewell_version="1",z="x"} 1
`), "a"))
	if n := must.Have(testutil.GatherAndCount(r.withForeign(page("", "own 3\n")), "own", "b"))(t); n != 2 {
		t.Errorf("the member's own series and the newer b are %d series", n)
	}
}
