//go:build scenarios

package scenario

import (
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var rollouts = flag.Int("rollouts", 0, "run TestManyRollouts with this many; 200 take 30 minutes")

// usage is what each kind of member holds, by "kind what".
type usage map[string]float64

// standbys returns the ids of the standby's processes.
func (r *rig) standbys() (pids []int) {
	s := r.status()
	for _, m := range s.Machines {
		for _, p := range m.Processes {
			if p.Version == s.Standby {
				pids = append(pids, p.PID)
			}
		}
	}
	return pids
}

// usage counts the standby apart, since a tenth of it would hide as much of a machine's growth.
func (r *rig) usage() usage {
	u, standbys := usage{}, r.standbys()
	for kind, members := range map[string][]*local.Member{"managers": r.Managers, "stores": r.Shards[0], "machines": r.Machines} {
		for _, m := range members {
			for _, pid := range local.Tree(m.PID()) {
				if p, err := procfs.NewProc(pid); err == nil {
					kind := kind
					if slices.Contains(standbys, pid) {
						kind = "standbys"
					}
					status, _ := p.NewStatus() // one that has just exited holds nothing
					descriptors, _ := p.FileDescriptorsLen()
					u[kind+" processes"]++
					u[kind+" descriptors"] += float64(descriptors)
					u[kind+" memory MiB"] += float64(status.RssAnon) / (1 << 20)
				}
			}
			_ = filepath.WalkDir(m.Dir, func(path string, _ fs.DirEntry, _ error) error {
				if info, err := os.Stat(path); err == nil {
					u[kind+" disk MiB"] += float64(info.Size()) / (1 << 20)
					// The binaries are so large that a tenth of them would hide the rest.
					if filepath.Base(filepath.Dir(path)) != "sha256" {
						u[kind+" other files KiB"] += float64(info.Size()) / (1 << 10)
					}
				}
				return nil
			})
		}
	}
	return u
}

// historyKiB is the size of all that the managers tell of their state.
func (r *rig) historyKiB() float64 {
	return float64(len(must.Have(r.run("history", "--json"))(r.t))+len(must.Have(r.run("status", "--json"))(r.t))) / 1024
}

// Each rollout has a binary of its own. The managers keep the last 100 rollouts
// and 8 builds, so the last quarter of the run is compared with the one before.
func TestManyRollouts(t *testing.T) {
	if *rollouts < 4 {
		t.Skip("give -rollouts 200")
	}
	t.Parallel()
	r := newRig(t, local.Options{Managers: 3, Machines: 3, Lease: shortLease})
	defer r.keepAsking()()
	program, series := must.Have(os.ReadFile(r.binary("old")))(t), map[string][]float64{}
	for i := range *rollouts {
		must.Pass(t, os.WriteFile(r.file("next"), fmt.Append(program, i), 0o700))
		must.Pass(t, r.deploy(r.file("next"), "--judge-for", "1s"))
		u := r.usage()
		u["managers history KiB"] = r.historyKiB()
		for name, value := range u {
			series[name] = append(series[name], value)
		}
	}
	for name, values := range series {
		var medians []float64
		for quarter := range slices.Chunk(values[len(values)%4:], len(values)/4) {
			medians = append(medians, slices.Sorted(slices.Values(quarter))[len(quarter)/2])
		}
		t.Logf("%-26s medians by quarter %.1f", name, medians)
		if medians[3] > 1.1*medians[2] {
			t.Errorf("%s grew by over a tenth in the last quarter", name)
		}
	}
}
