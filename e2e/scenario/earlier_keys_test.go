//go:build scenarios

package scenario

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

// callers are the headers of requests whose answers an earlier release stores, each under the key of its name.
var callers = map[string][]string{
	"nobody":     nil,
	"bearer":     {"Authorization", "Bearer ann"},
	"undeclared": {"X-Auth-Token", "ann"},
	"site":       {"Authorization", "Bearer bob", "X-Forwarded-Host", "shop.example"},
}

const storedAnswer = "7341"

func (r *rig) sendKeyed(key string, headers ...string) reply {
	return r.send("/add/"+key+"/"+storedAnswer, slices.Concat(headers, []string{"Idempotency-Key", key})...)
}

// checkKeys requires that each answer is kept, reaches no stranger, and is replayed if its entry proves the caller and the site.
func (r *rig) checkKeys(e *release) {
	for key, headers := range callers {
		want := "done"
		if e == v04 || e == v05 && key == "site" {
			want = "unknown"
		}
		if got := r.sendKeyed(key, headers...); got.outcome != want || (got.body == storedAnswer) != (want == "done") {
			r.t.Errorf("the retry of %s should be %s: %+v", key, want, got)
		}
		for other, headers := range callers {
			if got := r.sendKeyed(key, headers...); other != key && got.outcome != "unknown" && got.outcome != "mismatch" {
				r.t.Errorf("with the key of %s, %s got %+v", key, other, got)
			}
		}
		if story := r.ok("lookup", key); !strings.Contains(story, "status 200\n"+storedAnswer) {
			r.t.Errorf("the answer of %s is not kept:\n%s", key, story)
		}
		if got := r.send("/add/" + key + "/0"); got.body != storedAnswer {
			r.t.Errorf("%s has not run just once: %+v", key, got)
		}
	}
}

func TestUpgradeKeepsEarlierAnswers(t *testing.T) {
	forEachRelease(t, func(r *rig, e *release) {
		for key, headers := range callers {
			if got := r.sendKeyed(key, headers...); got.body != storedAnswer {
				r.t.Fatalf("%s got %+v", key, got)
			}
		}
		r.backUp("store", "store")
		r.restartOn(today(), r.Members()...)
		for _, m := range slices.Concat(r.Managers, r.Shards[0]) {
			r.ok("await", m.Address)
		}
		if e.buildsRun() {
			r.awaitService()
			r.checkKeys(e)
		}
		must.Pass(r.t, r.deploy(today()+"/old"))
		r.awaitService()
		r.checkKeys(e)

		for _, m := range r.Machines {
			m.Kill()
		}
		r.ok("shard", "forget", "--accept-data-loss")
		r.ok("shard", "add", addressesOf(r.newShard("other")))
		must.Pass(r.t, r.restore("store", "store"))
		r.start(r.Machines...)
		r.awaitService()
		r.checkKeys(e)
	})
}

// The managers go first, and then read a store whose servers are all of the previous release.
func TestUpgradeOfTheManagersAloneRaisesNoProblem(t *testing.T) {
	r := newEarlierRig(t, previous)
	r.restartOn(today(), r.Managers...)
	for _, m := range r.Managers {
		r.ok("await", m.Address)
	}
	defer watchForAlarms(t.Context(), t, r.Cluster)()
	r.sweep() // It ends only once the managers have heard from every shard what it holds.
	r.count(1, 2)
}

func TestUpgradeBuildsEarlierExamples(t *testing.T) {
	for _, e := range earlier {
		for _, name := range []string{"hello", "shop"} {
			// The overlay puts the earlier files in a directory of today's module.
			dir, files := must.Have(filepath.Abs("../../examples/earlier"))(t), map[string]string{}
			for _, file := range must.Have(filepath.Glob(filepath.Join(e.source(t), "examples", name, "*.go")))(t) {
				files[filepath.Join(dir, filepath.Base(file))] = file
			}
			overlay := filepath.Join(t.TempDir(), "overlay.json")
			must.Pass(t, os.WriteFile(overlay, must.Get(json.Marshal(map[string]any{"Replace": files})), 0o600))
			build := exec.Command("go", "-C", "../..", "build", "-overlay", overlay, "-o", os.DevNull, "./examples/earlier")
			if out, err := build.CombinedOutput(); err != nil {
				t.Errorf("%s of %s does not build: %v\n%s", name, e.name, err, out)
			}
		}
	}
}
