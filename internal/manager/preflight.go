package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/placewell/placewell/internal/base/fanout"
	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/blob"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
	"github.com/placewell/placewell/internal/manager/storekeeper"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Members of this release do not run a build whose library is older than release.OldestBuild. So a running cluster that
// needs such a build must not begin its upgrade. A cluster that has been stopped has no service to lose, and may.

// preflightTime is how long the other members have to show that they run.
const preflightTime = 5 * time.Second

// ErrNoState means that a manager's disk cannot say whether the upgrade may begin.
var ErrNoState = errors.New("the manager has no state that can be read")

// Preflight refuses to start a manager whose state needs a build that this release does not run, while
// some member still runs an earlier release, and any manager while one of the given managers runs a retired release.
// It changes nothing in dir, so the old binary can be started again.
func Preflight(ctx context.Context, dir string, managers []string, authority *pki.Authority, dialer *rpc.Dialer) error {
	var obstacle error
	var raised bool
	members := map[string]rpc.Target{}
	err := replica.Peek(filepath.Join(dir, LogDir), records.Machine{}, func(log pebble.Reader) error {
		state, err1 := rolloutsKey.Get(log)
		upgraded, err2 := upgradedKey.Get(log)
		releases, err3 := releaseKeys.All(log)
		if err := errors.Join(err1, err2, err3); err != nil || state == nil {
			return cmp.Or(err, errors.New("it is empty"))
		}
		if raised = upgraded; raised { // No earlier release can open this disk.
			return nil
		}
		for _, each := range releases {
			open(each, authority)
		}
		if obstacle = checkNeededBuilds(state, releases); obstacle != nil {
			members, err1 = loggedMembers(log)
		}
		return err1
	})
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNoState, err)
	}
	if raised {
		return nil
	}
	// The log may be behind, and lists members only some time after they have joined.
	for _, address := range managers {
		members[address] = rpc.Target{Role: pki.Manager, Service: blob.ReadService}
	}
	address, runs := earlierMember(ctx, dialer, members)
	switch {
	case address == "":
		return nil
	case runs < release.Previous:
		return release.MemberError{Name: address, Runs: runs}
	case obstacle == nil:
		return nil
	}
	return fmt.Errorf("%w. Or stop every member, since %s still runs %s; they then all start on %s, and serve once a rebuilt program is deployed",
		obstacle, address, runs, release.Current)
}

// checkNeededBuilds refuses a state in which a build that this release does not run serves, drains
// or is to start, or is where `placewell rollback` would go. Older ones are refused when they are asked for.
func checkNeededBuilds(state *rollout.State, releases map[control.Version]*control.Release) error {
	refuse := func(origin control.Version, role, remedy string) error {
		build := releases[origin]
		if build == nil || build.Program.CheckLibrary() == nil {
			return nil
		}
		return fmt.Errorf("version %d %s, and was built with the library of Placewell %w; with every member on %s, %s",
			origin, role, build.Program.Release.Refusal(), release.Previous, remedy)
	}
	rebuild := fmt.Sprintf("build the program with %s and deploy it", release.Previous)
	problems := []error{refuse(state.Serving.Build.Origin, "serves", rebuild)}
	for _, r := range state.Rollouts {
		if r.Phase < rollout.Draining {
			problems = append(problems, refuse(state.BuildOf(r.Request).Origin, "is about to serve", rebuild))
		}
	}
	// The choice of a rollback's target reads nothing of a leader but its releases.
	if target, err := (&leaderState{releases: releases}).target(state, 0); err == nil {
		deploys := rollout.MaxBuilds - len(state.Earlier) + slices.IndexFunc(state.Earlier, func(b rollout.Build) bool { return b.Origin == target })
		times := fmt.Sprint(deploys, " times")
		if deploys == 1 {
			times = "once"
		}
		remedy := fmt.Sprintf("deploy one more build that differs from the serving one, or run `placewell deploy PROGRAM --again` %s", times)
		problems = append(problems, refuse(target, "is the target of a rollback", remedy))
	}
	for _, staged := range state.Versions() {
		problems = append(problems, refuse(staged.Build.Origin, "still runs", "wait until it has exited"))
	}
	return cmp.Or(problems...)
}

// loggedMembers returns, by address, a service that each member which the log names offers to managers.
func loggedMembers(log pebble.Reader) (map[string]rpc.Target, error) {
	servers, err1 := serversKey.Get(log)
	shards, err2 := storekeeper.MapKey.Get(log)
	listings, err3 := listingKeys.All(log)
	members := map[string]rpc.Target{}
	for _, l := range listings {
		members[l.Address] = rpc.Target{Role: pki.Node, Service: blob.ReadService}
	}
	if shards != nil {
		for _, address := range slices.Concat(shards.Shards...) {
			members[address] = rpc.Target{Role: pki.Store, Service: presence.Service}
		}
	}
	for address, server := range servers {
		if server.Manager {
			members[address] = rpc.Target{Role: pki.Manager, Service: blob.ReadService}
		}
	}
	return members, errors.Join(err1, err2, err3)
}

// earlierMember returns a member that runs an earlier release, or "" if none answers.
func earlierMember(ctx context.Context, dialer *rpc.Dialer, members map[string]rpc.Target) (address string, runs release.Number) {
	ctx, cancel := context.WithTimeout(ctx, preflightTime)
	defer cancel()
	addresses := slices.Sorted(maps.Keys(members))
	answers := fanout.Answers(addresses, func(address string) (release.Number, error) { return dialer.AskRelease(ctx, address, members[address]) })
	for _, address := range addresses {
		if runs, answered := answers[address]; answered && runs < release.Current {
			return address, runs
		}
	}
	return "", 0
}
