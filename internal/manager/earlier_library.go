package manager

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/probe"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// A build with the library of v0.5.0 lists no settings, and reads only the first formats of keys and records.

// probeTime bounds a rollback's wait to learn which settings one binary knows.
const probeTime = 5 * time.Second

// A carrier is admin.CarrySettings for one rollback command.
type carrier func(serving, earlier *control.Release) (text []byte, kept []string, err error)

// newCarrier returns a carrier that first asks each binary which of the other build's settings it
// knows, unless it lists them. Only that tells a setting that the operator removed from one that the
// code lost. It asks once, since a rollback is aimed again while no other decision can be made.
func (r *leaderState) newCarrier(ctx context.Context) carrier {
	type answer struct {
		listed *control.Release
		err    error
	}
	answers := map[[2]control.Version]answer{}
	list := func(own, other *control.Release, serves bool) answer {
		pair := [2]control.Version{own.Version, other.Version}
		if _, asked := answers[pair]; !asked {
			listed, err := r.listSettings(ctx, own, other, serves)
			answers[pair] = answer{listed, err}
		}
		return answers[pair]
	}
	return func(serving, earlier *control.Release) ([]byte, []string, error) {
		now := list(serving, earlier, true)
		if now.err != nil {
			return nil, nil, fmt.Errorf("%w; pass --with-settings to restore all the settings of version %d, or deploy its binary", now.err, earlier.Version)
		}
		// If the earlier binary cannot be asked, it gets only settings that it has had, and the command names those that it loses.
		return admin.CarrySettings(now.listed, list(earlier, serving, false).listed)
	}
}

// listSettings returns own, listing those of other's settings that its binary knows. After an error it lists no more than it did.
func (r *leaderState) listSettings(ctx context.Context, own, other *control.Release, serves bool) (*control.Release, error) {
	q := probe.Question{Binary: own.Binary, Source: r.Address, Own: own.Config, Other: other.Config, Serving: serves}
	if !own.Program.BuiltWithV05() || !r.upgraded() || len(q.Unsure()) == 0 {
		return own, nil
	}
	known, err := askNodes(ctx, r, probeTime, probe.Known, q)
	if err != nil {
		return own, fmt.Errorf("the rollback could bring back settings that were removed on purpose, since the binary of version %d does not list its own: %w",
			own.Version, err)
	}
	listed := *own
	listed.Program.Settings = known
	return &listed, nil
}

// settleFunction is in a binary's table of functions just when its program can call Settle.
const settleFunction = "placewell/internal/gateway/ledger.SettleLater"

// callsSettle fails if this manager lacks the binary.
func (r *leaderState) callsSettle(id string) (bool, error) {
	path, err := r.blobs.Path(id)
	if err != nil {
		return false, err
	}
	binary, err := os.ReadFile(path)
	return bytes.Contains(binary, []byte(settleFunction)), err
}

// checkEarlierLibrary refuses a build of v0.5.0 that could meet a later format. Those are written
// once no such build is kept. A dry run may lack the binary, and is then not checked for Settle.
func (r *leaderState) checkEarlierLibrary(d admin.Deploy) error {
	if !d.Release.Program.BuiltWithV05() || d.AllowBreaking {
		return nil
	}
	if later, err := r.hasLaterFormats(); err != nil || !later {
		return err
	}
	refusal := func(why string) error {
		return fmt.Errorf("it has the library of %s, %s; build it with %s, or pass --allow-breaking", release.Previous, why, release.Current)
	}
	for _, t := range d.Release.Program.Tables {
		if len(r.state().Data.Past[t.Name]) > 0 {
			return refusal(fmt.Sprintf("which cannot read any record of over 512 KiB that table %q has stored in two forms", t.Name))
		}
	}
	if !r.blobs.Has(d.Release.Binary) {
		return nil
	}
	settles, err := r.callsSettle(d.Release.Binary)
	if settles {
		return refusal("whose Settle would return false for every key that is stored now")
	}
	return err
}

// laterFormatsKey is set by a build of v0.5.0 that comes after later formats and needs no consent, and cleared by one that has it.
const laterFormatsKey = records.Key[bool]("later formats")

// hasLaterFormats reports whether the store may hold what v0.5.0 cannot read, and no operator has accepted that.
func (r *leaderState) hasLaterFormats() (bool, error) {
	r.mu.Lock()
	later := len(r.releases) > 0 && !r.otherBuilds().HasV05
	r.mu.Unlock()
	if later {
		return true, nil
	}
	return laterFormatsKey.Get(r.group.State())
}

// noteEarlierLibrary keeps laterFormatsKey up to date, before a build is added. The caller holds r.deciding.
func (r *leaderState) noteEarlierLibrary(request rollout.Request, program *control.Program) error {
	if !program.BuiltWithV05() || request.Rollback || !r.upgraded() {
		return nil
	}
	if later, err := r.hasLaterFormats(); err != nil || !later {
		return err
	}
	return r.commit(laterFormatsKey.Set(!request.AllowBreaking))
}
