package audit

import (
	"context"
	"encoding/json"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// commandPatience bounds each command and each wait.
const commandPatience = 150 * time.Second

func (r *rig) try(args ...string) error {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), commandPatience)
	defer cancel()
	began := time.Now()
	_, err := r.Cluster.Run(ctx, args...)
	r.logf("%v took %v: %v", args, time.Since(began).Round(time.Millisecond), err)
	return err
}

func (r *rig) do(args ...string) {
	r.t.Helper()
	must.Pass(r.t, r.try(args...))
}

func (r *rig) await(what string, holds func() bool) {
	r.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(300 * time.Millisecond) {
		if time.Since(began) > commandPatience {
			r.t.Fatalf("gave up waiting until %s; the status is %+v", what, r.status())
		}
	}
}

type replica struct{ Address, State, Waiting, Zone string }

type machine struct{ Name, State string }

type rollout struct {
	State, Reason string
	Cut           time.Time
}

type server struct{ State string }

type backlog struct{ Waiting, Due, Running, Held int }

type status struct {
	Servers  []server
	Managers []replica
	Shards   [][]replica
	Machines []machine
	Rollouts []rollout
	Tasks    []backlog
}

// status is empty as far as the cluster cannot give it.
func (r *rig) status() (s status) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 20*time.Second)
	defer cancel()
	out, _ := r.Cluster.Run(ctx, "status", "--json")
	_ = json.Unmarshal(out, &s)
	return s
}

// settle waits until every replica leads or follows and every machine is up, and returns the leaders.
func (r *rig) settle() (leaders []string) {
	r.t.Helper()
	r.await("every member is back", func() bool {
		s, working := r.status(), 0
		leaders = nil
		for _, member := range slices.Concat(append(s.Shards, s.Managers)...) {
			switch member.State {
			case "leader", "reachable": // the second is the only server of a PostgreSQL shard
				leaders = append(leaders, member.Address)
				working++
			case "follower":
				working++
			}
		}
		for _, m := range s.Machines {
			if m.State == "up" {
				working++
			}
		}
		return working == len(r.Members()) && len(leaders) == len(r.Shards)+1
	})
	return leaders
}

// byRole returns the members of a settled group, with the leader first.
func (r *rig) byRole(group []*local.Member) []*local.Member {
	leaders := r.settle()
	i := slices.IndexFunc(group, func(m *local.Member) bool { return slices.Contains(leaders, m.Address) })
	return slices.Concat(group[i:], group[:i])
}

// awaitRollouts waits for the rollout that follows a recovery or a restore of the managers.
func (r *rig) awaitRollouts() {
	r.t.Helper()
	r.await("the rollouts have ended", func() bool {
		rollouts := r.status().Rollouts
		return len(rollouts) > 0 && rollouts[len(rollouts)-1].State == "done"
	})
}

// endRelease notes that another build may serve from now on.
func (r *rig) endRelease() {
	r.With(func(h *History) {
		if last := len(h.Releases) - 1; last >= 0 {
			h.Releases[last].End = min(h.Releases[last].End, wire.Now())
		}
	})
}

// release gives a command after which the build must serve.
func (r *rig) release(build string, args ...string) error {
	r.t.Helper()
	r.endRelease()
	began := wire.Now()
	err := r.try(args...)
	// Only a fault that may fail requests excuses doubt. The version serves, and is held to every promise.
	r.With(func(h *History) {
		if err != nil && strings.Contains(err.Error(), "serves, but could not be called good") && h.excused(Span{began, wire.Now()}) {
			err = nil
		}
	})
	if err == nil {
		r.released(Release{Build: build})
	}
	return err
}

// released notes what the operator has just been told.
func (r *rig) released(release Release) {
	release.Span = Span{wire.Now(), forever}
	r.With(func(h *History) { h.Releases = append(h.Releases, release) })
}

func (r *rig) deployment(build string, flags ...string) []string {
	return append([]string{"deploy", binary(build), "--config", r.file("settings.toml")}, flags...)
}

func (r *rig) deploy(build string) {
	r.t.Helper()
	must.Pass(r.t, r.release(build, r.deployment(build)...))
}

// keepReleasing deploys b and rolls back to a until it is stopped. None of that may fail.
func (r *rig) keepReleasing() (stop func()) {
	stop = background(func(ctx context.Context) {
		for turn := 0; ctx.Err() == nil; turn++ {
			build, command := "b", r.deployment("b")
			if turn%2 == 1 {
				build, command = "a", []string{"rollback"}
			}
			if err := r.release(build, command...); err != nil {
				r.t.Errorf("a release failed: %v", err)
				return
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
	r.t.Cleanup(stop)
	return stop
}

func kill(members ...*local.Member) {
	for _, m := range members {
		m.Kill()
	}
}

func (r *rig) destroy(members ...*local.Member) {
	kill(members...)
	for _, m := range members {
		must.Pass(r.t, os.RemoveAll(m.Dir))
	}
}

func (r *rig) boot(members ...*local.Member) {
	r.t.Helper()
	for _, m := range members {
		must.Pass(r.t, m.Start())
	}
	for _, m := range members {
		r.await(m.Name+" listens", func() bool {
			must.Pass(r.t, m.Err())
			conn, err := net.Dial("tcp", m.Address)
			return err == nil && conn.Close() == nil
		})
	}
}

func addresses(members []*local.Member) (list []string) {
	for _, m := range members {
		list = append(list, m.Address)
	}
	return list
}

// addShard starts three empty servers, and makes them a shard.
func (r *rig) addShard(name string) {
	r.t.Helper()
	shard := []*local.Member{r.NewMember("store", name+"a"), r.NewMember("store", name+"b"), r.NewMember("store", name+"c")}
	list := strings.Join(addresses(shard), ",")
	for _, m := range shard {
		m.AddFlags("--replicas", list)
	}
	r.Shards = append(r.Shards, shard)
	r.boot(shard...)
	r.do("shard", "add", list)
}
