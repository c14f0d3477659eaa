//go:build scenarios

package scenario

import (
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func (r *rig) expectBody(path, want string) {
	r.t.Helper()
	if got := r.send(path); !strings.HasSuffix(got.body, want) {
		r.t.Errorf("%s: got %+v, want %s", path, got, want)
	}
}

// The second deploy is kept from sweeping by a request of the version before, so the table has both schemas.
func TestExportAndRecordNameEachSchema(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}})
	if out := r.ok("export", "counters"); out != "" {
		t.Errorf("the export of an empty table is %q", out)
	}
	r.says(r.try("export", "tallies"), "no such table")
	r.expectBody("/add/a/10", "10")
	if out := r.ok("record", "counters", "a"); strings.Contains(out, "schema") {
		t.Errorf("in a table of one schema, the record is %s", out)
	}

	must.Pass(t, r.deploy(r.binary("both")))
	if out := r.ok("record", "counters", "a"); !strings.HasPrefix(out, "in schema 0:\n") {
		t.Errorf("after the conversion was deployed, the record is %s", out)
	}
	must.Eventually(t, "the window closes", func() bool { return strings.Contains(r.ok("tables"), "due to be swept") })
	deployed := make(chan error)
	held := make(chan struct{})
	go func() { r.expectBody("/contact/k?await=signal", "2 { }"); close(held) }()
	go func() { deployed <- r.deploy(r.binary("both"), "--again") }()
	must.Eventually(t, "version 3 serves", func() bool { return strings.HasPrefix(r.send("/contact/other").body, "3 ") })
	r.expectBody("/add/b/10", "10")
	want := []string{`{"key":"a","schema":0,"value":{"Units":10}}`, `{"key":"b","schema":1,"value":{"Tenths":100}}`}
	if got := slices.Sorted(strings.FieldsSeq(r.ok("export", "counters"))); !slices.Equal(got, want) {
		t.Errorf("the export is %q", got)
	}
	r.send("/contact/signal")
	<-held
	must.Pass(t, <-deployed)
}

func TestRestoredManagersEraseNoFieldThatTheyDoNotKnow(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}})
	must.Pass(t, r.deploy(r.binary("nophone")))
	r.backUp("managers", "managers")
	must.Pass(t, r.deploy(r.binary("old"), "--revive", "contacts:Phone"))
	r.expectBody("/contact/k?name=first&phone=555", "{first 555}")

	r.empty(r.Managers...)
	must.Pass(t, r.restore("managers", "managers"))
	must.Eventually(t, "the backup's build serves", func() bool { return strings.HasSuffix(r.send("/contact/k?name=second").body, " {second}") })
	must.Pass(t, r.deploy(r.binary("old"), "--revive", "contacts:Phone"))
	r.expectBody("/contact/k", "{second 555}")
}
