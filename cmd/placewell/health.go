package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/finder"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/store/manage"
	"github.com/placewell/placewell/internal/transport/pki"
)

// leaderWait is how long status looks for a leader before it says why there is none.
const leaderWait = 5 * time.Second

// clusterStatus is the leader's view, and what the store's servers say of themselves.
type clusterStatus struct {
	admin.Status
	Shards [][]admin.Replica `json:"shards"`
}

// clusterStatus returns at least the managers' own states, with the error if none leads.
func (o operator) clusterStatus(ctx context.Context) (s clusterStatus, err error) {
	o.Patience = leaderWait
	if s.Status, err = o.Status(ctx); errors.Is(err, finder.ErrOtherCluster) || errors.Is(err, pki.ErrRevoked) {
		return s, err
	} else if err != nil {
		s.Managers = o.Replicas(ctx)
		return s, partial{fmt.Errorf("no manager leads: %s", adviseOn(s.Managers))}
	}
	if len(s.Managers) > 0 && !slices.ContainsFunc(s.Managers, func(r admin.Replica) bool { return r.Release != "" }) {
		s.Managers = o.Replicas(ctx) // A leader that is not upgraded yet does not know their releases.
	}
	store := manage.NewClient(o.Dialer, 0)
	defer store.Close()
	s.Shards = admin.ShardHealth(ctx, o.Dialer, store, s.Stores)
	s.Store.Explain(s.Shards)
	s.AddZones(s.Shards...)
	return s, nil
}

// releases counts the members that run each release of Placewell, as in "on v0.10.0".
func (s clusterStatus) releases() map[string]uint64 {
	members := map[string]uint64{}
	for _, r := range slices.Concat(s.Managers, slices.Concat(s.Shards...)) {
		members["on "+r.Release]++
	}
	for _, m := range s.Machines {
		members["on "+m.Release]++
	}
	delete(members, "on ") // These are away.
	return members
}

// adviseOn says what to do about managers that have no leader.
func adviseOn(managers []admin.Replica) string {
	every := func(states ...string) bool {
		return !slices.ContainsFunc(managers, func(r admin.Replica) bool { return !slices.Contains(states, r.State) })
	}
	for _, r := range managers {
		// They may well have a leader, so a recovery would do harm. The reason may have crossed as text.
		if strings.Contains(r.Waiting, release.ErrRetired.Error()) {
			return fmt.Sprintf("none that this command can ask; %s: %s", r.Address, r.Waiting)
		}
	}
	switch {
	case every("unreachable"):
		return "none answers; check that they run, and that this host can reach them"
	case every("empty", "unreachable"):
		return "those that answer are empty; for a new cluster, start them all and run `placewell bootstrap`"
	}
	in := map[string][]string{}
	lost := slices.ContainsFunc(managers, func(r admin.Replica) bool { return r.Waiting == replica.LostMajority })
	for _, r := range managers {
		state := r.State
		if lost && r.Waiting == replica.AwaitsCopy { // It has heard from its group, and still has nothing.
			state = "empty"
		}
		in[state] = append(in[state], r.Address)
	}
	if in["unreachable"] == nil && 2*len(in["empty"]) < len(managers) {
		return "all answer, and are electing one; if that lasts, check that they can reach one another"
	}
	return "nodes stop serving when their leases end; " + admin.AdviseWithoutMajority(in["unreachable"], in["empty"], len(managers))
}

func showReplicas(out io.Writer, s clusterStatus) {
	t := newTable(out, "GROUP", "ADDRESS", "STATE", "RELEASE", "ZONE", "NOTE")
	defer t.end()
	for _, r := range s.Managers {
		t.row("managers", r.Address, r.State, r.Release, r.Zone, r.Waiting)
	}
	for i, shard := range s.Shards {
		for _, r := range shard {
			t.row(fmt.Sprint("shard ", i+1), r.Address, r.State, r.Release, r.Zone, r.Waiting)
		}
	}
	for _, server := range s.Servers {
		if server.Group == "" {
			t.row("none", server.Address, server.State+" "+server.Role, "", server.Zone, "")
		}
	}
}
