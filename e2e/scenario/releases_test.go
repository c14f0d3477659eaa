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

// A release is a checkout of an earlier one.
type release struct {
	name     string
	checkout *string
	built    sync.Once
}

var (
	previous = &release{name: "v0.7.0", checkout: flag.String("previous", "", "a checkout of v0.7.0")}
	merging  = &release{name: "v0.6.0", checkout: flag.String("merging", "", "a checkout of v0.6.0")}
	retired  = &release{name: "v0.5.0", checkout: flag.String("retired", "", "a checkout of v0.5.0")}
	oldest   = &release{name: "v0.4.0", checkout: flag.String("oldest", "", "a checkout of v0.4.0")}
	earlier  = []*release{previous, merging, retired, oldest}
)

// cores keeps the other tests of upgrades from running beside the one under load, in which no request may fail.
var cores sync.RWMutex

var shapes = []string{"old", "both", "new"}

// runnable returns the first release from e on whose programs still run.
func (e *release) runnable() *release {
	if e == previous {
		return previous
	}
	return merging
}

// source returns the checkout, or skips the test.
func (e *release) source(t *testing.T) string {
	if *e.checkout == "" {
		t.Skip("run scripts/check-upgrade")
	}
	return *e.checkout
}

// binaries returns a directory with the release's placewell command and each shape of its unruly.
func (e *release) binaries(t *testing.T) string {
	dir := filepath.Join(e.source(t), "binaries")
	e.built.Do(func() {
		const program = "e2e/scenario/testdata/unruly"
		unruly := filepath.Join(*e.checkout, program)
		if e == oldest { // It has no such program, and that of the next release uses nothing that it lacks.
			must.Pass(t, os.CopyFS(unruly, os.DirFS(filepath.Join(retired.source(t), program))))
		}
		for _, name := range append([]string{"placewell"}, shapes...) {
			build := exec.Command("go", "build", "-trimpath", "-ldflags=-w -X main.shape="+name, "-o", filepath.Join(dir, name))
			build.Dir, build.Stderr = unruly, t.Output()
			if name == "placewell" {
				build.Dir = filepath.Join(*e.checkout, "cmd", name)
			}
			must.Pass(t, build.Run())
		}
	})
	return dir
}

// newEarlierRig returns a rig whose servers, command and programs are of an earlier release.
func newEarlierRig(t *testing.T, e *release) *rig {
	r := &rig{t: t, binaries: t.TempDir()}
	r.install(e.binaries(t), append([]string{"placewell"}, shapes...)...)
	t.Parallel()
	cores.RLock()
	t.Cleanup(cores.RUnlock)
	r.begin(local.Options{Managers: 3, Machines: 2, Lease: shortLease, ManagerFlags: []string{"--rollback-window=1s"}})
	must.Pass(t, r.deploy(r.binary("old")))
	r.awaitService()
	r.count(1, 1)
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
