//go:build scenarios

package scenario

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// A release is an earlier one.
type release struct {
	name string
	// hashed is set if its schemas have no numbers, and its records may have two forms.
	hashed bool
	built  sync.Once
}

var (
	previous = &release{name: "v0.9.0"}
	v08      = &release{name: "v0.8.0"}
	v07      = &release{name: "v0.7.0"}
	v06      = &release{name: "v0.6.0", hashed: true}
	v05      = &release{name: "v0.5.0", hashed: true}
	v04      = &release{name: "v0.4.0", hashed: true}
	earlier  = []*release{previous, v08, v07, v06, v05, v04}

	checkouts = flag.String("releases", "", "a directory with a checkout of each earlier release, under its name")
)

// cores keeps the other tests of upgrades from running beside the one under load, in which no request may fail.
var cores sync.RWMutex

var shapes = []string{"old", "both", "new"}

// refusal is how this release names e when it refuses it. v0.5.0 and v0.4.0 cannot be told apart.
func (e *release) refusal() string { return "Placewell release " + max(e.name, v05.name) }

// buildsRun reports whether this release runs the builds of e.
func (e *release) buildsRun() bool { return e == previous || e == v08 }

// rebuilt returns this release's build of one of e's shapes.
func (e *release) rebuilt(shape string) string {
	if e.hashed {
		shape = map[string]string{"old": "old", "both": "merged", "new": "rebuilt"}[shape]
	}
	return filepath.Join(today(), shape)
}

// source returns the checkout, or skips the test.
func (e *release) source(t *testing.T) string {
	if *checkouts == "" {
		t.Skip("run scripts/check-upgrade")
	}
	return filepath.Join(*checkouts, e.name)
}

// binaries returns a directory with the release's placewell command and each shape of its unruly.
func (e *release) binaries(t *testing.T) string {
	dir := filepath.Join(e.source(t), "binaries")
	e.built.Do(func() {
		const program = "e2e/scenario/testdata/unruly"
		unruly := filepath.Join(e.source(t), program)
		if e == v04 { // It has no such program, and that of the next release uses nothing that it lacks.
			must.Pass(t, os.CopyFS(unruly, os.DirFS(filepath.Join(v05.source(t), program))))
		}
		for _, name := range append([]string{"placewell"}, shapes...) {
			build := exec.Command("go", "build", "-trimpath", "-ldflags=-w -X main.shape="+name, "-o", filepath.Join(dir, name))
			build.Dir, build.Stderr = unruly, t.Output()
			if name == "placewell" {
				build.Dir = filepath.Join(e.source(t), "cmd", name)
			}
			must.Pass(t, build.Run())
		}
	})
	return dir
}

// newEarlierRig returns a rig whose servers, command and programs are of an earlier release.
func newEarlierRig(t *testing.T, e *release) *rig {
	r := newEmptyEarlierRig(t, e)
	must.Pass(t, r.deploy(r.binary("old")))
	r.awaitService()
	r.count(1, 1)
	return r
}

// newEmptyEarlierRig is newEarlierRig before the first deploy.
func newEmptyEarlierRig(t *testing.T, e *release) *rig {
	r := &rig{t: t, binaries: t.TempDir()}
	r.install(e.binaries(t), append([]string{"placewell"}, shapes...)...)
	t.Parallel()
	cores.RLock()
	t.Cleanup(cores.RUnlock)
	r.begin(local.Options{Managers: 3, Machines: 2, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}})
	return r
}

// today returns the directory with the working tree's binaries.
func today() string { return os.Getenv(binariesEnv) }

// install takes the named binaries from dir, for whatever the rig starts from now on.
func (r *rig) install(dir string, names ...string) {
	for _, name := range names {
		must.Pass(r.t, os.RemoveAll(r.binary(name)))
		must.Pass(r.t, os.Symlink(filepath.Join(dir, name), r.binary(name)))
	}
}

// restartOn kills members, and starts them with the placewell command in dir.
func (r *rig) restartOn(dir string, members ...*local.Member) {
	for _, m := range members {
		m.Kill()
	}
	r.install(dir, "placewell")
	for _, m := range members {
		must.Pass(r.t, m.Start())
	}
}

// awaitLog waits until the log of one of the members has a phrase.
func (r *rig) awaitLog(phrase string, members ...*local.Member) {
	r.t.Helper()
	must.Eventually(r.t, "a member logs "+phrase, func() bool {
		return slices.ContainsFunc(members, func(m *local.Member) bool {
			return strings.Contains(string(must.Get(os.ReadFile(m.Log))), phrase)
		})
	})
}
