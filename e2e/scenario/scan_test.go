//go:build scenarios

package scenario

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAScanOutlastsANewShardAndANewSchema(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2, Lease: shortLease})
	var want, got []string
	for n := range 100 {
		want = append(want, fmt.Sprint("k", n))
		r.send("/contact/" + want[n] + "?name=first")
	}
	cursor := ""
	readPage := func() {
		page := r.send("/contact/any?cursor=" + cursor)
		if page.status != http.StatusOK {
			t.Fatalf("got %+v", page)
		}
		words := strings.Split(page.body, " ")
		cursor, got = words[0], append(got, words[1:]...)
	}
	readPage()
	server := r.NewMember("store", "store2")
	server.AddFlags("--replicas", server.Address)
	r.Shards = append(r.Shards, []*local.Member{server})
	r.start(server)
	r.ok("shard", "add", server.Address)
	readPage()
	must.Pass(t, r.deploy(r.binary("both")))
	for cursor != "" {
		readPage()
	}
	slices.Sort(want)
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("the scan gave %v", got)
	}
	if exported := r.ok("export", "contacts"); strings.Count(exported, `"Name":"first"`) != len(want) {
		t.Errorf("the export gave %s", exported)
	}
}
