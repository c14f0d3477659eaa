// Package fleet runs a trial on separate Linux hosts. Prepare makes a bundle, and the same
// command then runs once on every host. Each works out its own part from the bundle, its
// flags and its place in the list of hosts: it starts its own members, and strikes them.
//
// The first host conducts. Only data passes between it and the others: a credential, the
// time, the names of each event's victims, and measurements. The bundle's random token
// admits a host, but nothing is encrypted, so it is for a test network.
package fleet

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/placewell/placewell/internal/trial"
)

const (
	bundleFile   = "bundle.json"
	bundleFormat = 1
)

// bundle is the contents of bundleFile.
type bundle struct {
	Format int
	Token  string
	// OwnEvents is set if the workload runs as its file has it, and in no Scenario.
	OwnEvents bool
	Settings  trial.Settings
}

func binaries(dir string) string { return filepath.Join(dir, "bin") }

// Prepare puts all that a host needs in a directory: this command, the placewell command,
// and the builds of every Scenario, or else those of the workload's own events. A Scenario may have that many rollouts Before.
func Prepare(ctx context.Context, s trial.Settings, dir string, ownEvents bool, before int) (err error) {
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		if _, err := os.Stat(filepath.Join(dir, bundleFile)); err != nil {
			return fmt.Errorf("%s is neither empty nor an earlier bundle", dir)
		}
	}
	b := bundle{Format: bundleFormat, Token: rand.Text(), OwnEvents: ownEvents, Settings: s}
	if !ownEvents {
		if s.File, err = (Scenario{Name: Full, Load: 1, SteadyS: 1, RolloutS: 1, Before: before}).apply(s.File); err != nil {
			return err
		}
	}
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	self, err := os.ReadFile("/proc/self/exe")
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(binaries(dir)), os.MkdirAll(dir, 0o755),
		os.WriteFile(filepath.Join(dir, bundleFile), text, 0o644), os.WriteFile(filepath.Join(dir, "trial"), self, 0o755)); err != nil {
		return err
	}
	return errors.Join(trial.Build(ctx, s, binaries(dir), ""), os.RemoveAll(filepath.Join(binaries(dir), "src")))
}

func openBundle(dir string) (*bundle, error) {
	text, err := os.ReadFile(filepath.Join(dir, bundleFile))
	if err != nil {
		return nil, fmt.Errorf("%s is not a bundle from \"trial fleet prepare\": %w", dir, err)
	}
	b := new(bundle)
	if err := json.Unmarshal(text, b); err != nil || b.Format != bundleFormat {
		return nil, fmt.Errorf("%s is not a bundle of format %d", dir, bundleFormat)
	}
	return b, nil
}
