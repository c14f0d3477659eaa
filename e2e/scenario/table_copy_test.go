//go:build scenarios

package scenario

import (
	"os"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAnErasureLeavesNoValueInACopyOfItsTable(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Shards: 1, Lease: shortLease})
	target := r.file("archive")
	must.Pass(t, os.Mkdir(target, 0o700))
	r.ok("backup", "start", target)
	r.send("/contact/k?name=kept&phone=SECRET")
	at := r.archivedNow(target)
	r.ok("restore", "table", "contacts", target, "--at", at, "--as", "before")
	must.Pass(t, r.deploy(r.binary("nophone"), "--judge-for", "0"))

	erase := func() error {
		return r.deploy(r.binary("nophone"), "--erase", "contacts:Phone", "--allow-breaking", "--judge-for", "0")
	}
	r.says(erase(), "the field Phone", "placewell tables delete before")
	r.says(r.try("tables", "delete", "contacts"), "contacts is no copy")
	r.says(r.try("tables", "delete", "after"), "no table after")
	if listed := r.ok("tables"); !strings.Contains(listed, "before: stored as") {
		t.Errorf("the tables are %s", listed)
	}
	r.ok("tables", "delete", "before")
	if exported, _ := r.run("export", "before"); strings.Contains(string(exported), "kept") {
		t.Errorf("the deleted copy has %s", exported)
	}
	must.Pass(t, erase())

	r.ok("restore", "table", "contacts", target, "--at", at, "--as", "before")
	if exported := r.ok("export", "before"); strings.Contains(exported, "SECRET") || !strings.Contains(exported, "kept") {
		t.Errorf("the new copy has %s", exported)
	}
}
