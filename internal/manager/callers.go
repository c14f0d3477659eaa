package manager

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// Gateways bind each idempotency key to the header that names its callers, which makes a change of that header
// safe. The store may still hold keys of v0.5.0, which are bound to none, so a change waits until the last has expired.

const (
	// unboundKeysKey is when a gateway of v0.5.0 was last known to serve, to within unboundKeysSlack.
	unboundKeysKey   = records.Key[time.Time]("unbound keys")
	unboundKeysSlack = time.Minute

	// Managers of v0.6.0 set these once all the managers, and then all the gateways, had left v0.5.0.
	managersLeftV05Key = records.Key[bool]("upgraded")
	gatewaysLeftV05Key = records.Key[bool]("gateways upgraded")
	// Managers of v0.7.0 set this when they had dated the unbound keys.
	datedByV07Key = records.Key[bool]("upgraded to v0.7.0")
)

// mayHaveHadV05 reports whether gateways of v0.5.0 may have served until now, which migrate then records.
func (r *leaderState) mayHaveHadV05() (bool, error) {
	if r.state().Last == 0 {
		return false, nil
	}
	log := r.group.State()
	last, err1 := unboundKeysKey.Get(log)
	managersLeft, err2 := managersLeftV05Key.Get(log)
	gatewaysLeft, err3 := gatewaysLeftV05Key.Get(log)
	dated, err4 := datedByV07Key.Get(log)
	return !dated && (!managersLeft || !last.IsZero() && !gatewaysLeft), errors.Join(err1, err2, err3, err4)
}

// checkCallerHeader refuses a deploy or rollback that names callers otherwise than a version which may
// serve before it, for as long as a key may be kept that is bound to no header.
func (r *leaderState) checkCallerHeader(id, header string) error {
	state := r.state()
	if state.Find(id).Version != 0 {
		return nil // It is a repeat of one that was accepted.
	}
	if !r.changesCallerHeader(header) {
		return nil
	}
	last, err := unboundKeysKey.Get(r.group.State())
	if err != nil || last.IsZero() {
		return err
	}
	var keep ledger.Retention
	told := false
	for _, n := range r.fleet.Snapshot().Nodes {
		keep.Keys = max(keep.Keys, n.Machine.KeepKeys)
		told = told || n.Machine.Incarnation != 0
	}
	const risk = "it changes CallerHeader, so a key that a gateway of %s has stored could run again; "
	if !told {
		return fmt.Errorf(risk+"no node has yet told this leader its --keep-keys", release.Unnumbered)
	}
	if wait := time.Until(last.Add(unboundKeysSlack + keep.Longest(state.Serving.Build.Timeout))); wait > 0 {
		return fmt.Errorf(risk+"the last of those keys expires in %v", release.Unnumbered, wait.Round(time.Second))
	}
	return nil
}

// changesCallerHeader reports whether a version that may serve before the next rollout names callers by another header.
func (r *leaderState) changesCallerHeader(header string) bool {
	state := r.state()
	origins := []control.Version{state.Serving.Build.Origin}
	for _, queued := range state.Rollouts {
		if queued.Phase < rollout.Draining {
			origins = append(origins, state.BuildOf(queued.Request).Origin)
		}
	}
	return slices.ContainsFunc(origins, func(origin control.Version) bool {
		before := r.release(origin)
		return before != nil && !strings.EqualFold(before.Program.CallerHeader, header)
	})
}
