package manager

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// Gateways bind each idempotency key to the header that names its callers, which makes a change of that header
// safe. Those of the previous release do not, so a change waits until their last key has expired.

// unboundKeysKey is when a gateway of the previous release was last known to serve, to within unboundKeysEvery.
const unboundKeysKey = records.Key[time.Time]("unbound keys")

// gatewaysUpgradedKey is set once every gateway has been seen to run this release, until an earlier one is seen again.
const gatewaysUpgradedKey = records.Key[bool]("gateways upgraded")

// callersChangedKey is set as the first change of the header is accepted.
const callersChangedKey = records.Key[bool]("callers changed")

const unboundKeysEvery = time.Minute

// hasSpoken is false of a node of which this leader has only the name.
func hasSpoken(n fleet.Node) bool { return n.Machine.Incarnation != 0 }

// hasEarlierGateway counts a node that is down, since it may return.
func hasEarlierGateway(nodes []fleet.Node) bool {
	return slices.ContainsFunc(nodes, func(n fleet.Node) bool { return hasSpoken(n) && n.Machine.Release < release.Current })
}

// noteEarlierGateways keeps unboundKeysKey and gatewaysUpgradedKey up to date. The raising of the format covers the time before it.
func (r *leaderState) noteEarlierGateways() error {
	if !r.upgraded() || r.state().Serving.Version == 0 {
		return nil
	}
	last, upgrading, err := r.earlierGateways()
	if err != nil {
		return err
	}
	nodes := r.fleet.Snapshot().Nodes
	allKnown := len(nodes) > 0 && !slices.ContainsFunc(nodes, func(n fleet.Node) bool { return !hasSpoken(n) })
	switch earlier := hasEarlierGateway(nodes); {
	case earlier && (!upgrading || time.Since(last) >= unboundKeysEvery):
		return r.commit(unboundKeysKey.Set(time.Now()), gatewaysUpgradedKey.Delete())
	case !earlier && upgrading && allKnown:
		return r.commit(gatewaysUpgradedKey.Set(true))
	}
	return nil
}

// earlierGateways returns the value of unboundKeysKey, and whether such a gateway may have gone on serving after the log's end.
func (r *leaderState) earlierGateways() (last time.Time, upgrading bool, err error) {
	last, err1 := unboundKeysKey.Get(r.group.State())
	upgraded, err2 := gatewaysUpgradedKey.Get(r.group.State())
	return last, !last.IsZero() && !upgraded, errors.Join(err1, err2)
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
	if err != nil {
		return err
	}
	nodes := r.fleet.Snapshot().Nodes
	var keep ledger.Retention
	for _, n := range nodes {
		keep.Keys = max(keep.Keys, n.Machine.KeepKeys)
	}
	const risk = "it changes CallerHeader, so a key that a gateway of %s has stored could run again; "
	switch wait := time.Until(last.Add(unboundKeysEvery + keep.Longest(state.Serving.Build.Timeout))); {
	case !last.IsZero() && !slices.ContainsFunc(nodes, hasSpoken):
		return fmt.Errorf(risk+"no node has yet told this leader its --keep-keys", release.Previous)
	case wait > 0:
		return fmt.Errorf(risk+"the last of those keys expires in %v, if every node has been upgraded", release.Previous, wait.Round(time.Second))
	case !r.upgraded() || hasEarlierGateway(nodes):
		return fmt.Errorf(risk+"upgrade every manager and node first", release.Previous)
	}
	return nil
}

// checkGateway refuses a node of the previous release once the header has changed, since it would not read the bindings.
func (r *leaderState) checkGateway(m control.Machine) error {
	if m.Release >= release.Current {
		return nil
	}
	changed, err := callersChangedKey.Get(r.group.State())
	if err == nil && changed {
		err = fmt.Errorf("the node %q runs %s, which could run a key again now that CallerHeader has changed; upgrade it", m.Name, m.Release)
		r.notices.Record(notice.Subject{Kind: "node_refused", Machine: m.Name}, err.Error())
	}
	return err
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
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(origins, func(origin control.Version) bool {
		before := r.releases[origin]
		return before != nil && !strings.EqualFold(before.Program.CallerHeader, header)
	})
}
