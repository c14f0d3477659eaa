//go:build scenarios

package scenario

import (
	"bytes"
	"os"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestARestoreBringsBackNoErasedValueInADeletedCopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 1, Shards: 1, Lease: shortLease})
	target := r.file("archive")
	must.Pass(t, os.Mkdir(target, 0o700))
	r.ok("backup", "start", target)
	r.send("/contact/k?name=kept&phone=SECRET")
	r.ok("restore", "table", "contacts", target, "--at", r.archivedNow(target), "--as", "before")
	must.Pass(t, r.deploy(r.binary("nophone"), "--judge-for", "0"))
	withCopy := r.archivedNow(target)
	r.ok("tables", "delete", "before")
	must.Pass(t, r.deploy(r.binary("nophone"), "--erase", "contacts:Phone", "--allow-breaking", "--judge-for", "0"))

	store := manage.NewClient(&rpc.Dialer{Credential: must.Have(r.authority().Issue(pki.Process, "test"))(t)}, 1)
	defer store.Close()
	store.SetMap(r.status().Stores)
	has := func(table, text string) bool {
		return bytes.Contains(must.Have(store.Get(t.Context(), kv.Key{Space: table, Name: "k"}))(t).Value, []byte(text))
	}
	restore := func() {
		r.ok("restore", "store", target, "--at", withCopy, "--replace")
		must.Eventually(t, "the table and its copy are swept", func() bool { return !has("contacts", "SECRET") && !has("before", "SECRET") })
		if !has("before", "kept") {
			t.Error("the copy has lost its other field")
		}
	}
	restore()
	r.says(r.try("export", "before"), "tables delete before")
	if r.ok("tables", "delete", "before"); has("before", "kept") {
		t.Error("the copy is there after its second deletion")
	}

	// A new copy under that name has no phone, but the first one returns in its place.
	r.ok("restore", "table", "contacts", target, "--at", withCopy, "--as", "before")
	r.archivedNow(target)
	restore()
}
