//go:build scenarios

package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/operator"
)

// leaderOf returns the member of a shard that leads it, or nil.
func (r *rig) leaderOf(shard []*local.Member) *local.Member {
	var status operator.Status
	must.Pass(r.t, json.Unmarshal(must.Have(r.run("status", "--json"))(r.t), &status))
	for _, replica := range slices.Concat(status.Shards...) {
		for _, m := range shard {
			if replica.Address == m.Address && replica.State == "leader" {
				return m
			}
		}
	}
	return nil
}

// keepWriting sends keyed requests, each of which writes to the store and must be done.
func (r *rig) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			var longest time.Duration
			for n := 0; ctx.Err() == nil; n++ {
				began, key := time.Now(), fmt.Sprint(writer, "-", n)
				if got := r.send("/contact/"+key+"?name=first", "Idempotency-Key", key); got.outcome != "done" {
					r.t.Errorf("at %s: %+v", time.Now().Format(time.TimeOnly), got)
				}
				longest = max(longest, time.Since(began))
				time.Sleep(5 * time.Millisecond)
			}
			r.t.Logf("a writer's slowest request took %v", longest)
		})
	}
	stop = func() { cancel(); writers.Wait() }
	r.t.Cleanup(stop)
	return stop
}

// stutter takes away half of a member's time, in spells too short to cause an election.
func (r *rig) stutter(m *local.Member) (stop func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var stuttering sync.WaitGroup
	stuttering.Go(func() {
		for ctx.Err() == nil {
			m.Signal(syscall.SIGSTOP)
			time.Sleep(10 * time.Millisecond)
			m.Signal(syscall.SIGCONT)
			time.Sleep(10 * time.Millisecond)
		}
	})
	stop = func() { cancel(); stuttering.Wait() }
	r.t.Cleanup(stop)
	return stop
}

func TestTheLeadLeavesASlowServerAndFailsNothing(t *testing.T) {
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease})
	shard := r.Shards[0]
	r.keepWriting()
	slow, began := r.leaderOf(shard), time.Now()
	heal := r.stutter(slow)
	must.Eventually(t, "the lead moves", func() bool { return strings.Contains(r.ok("status"), "its lead went from "+slow.Address) })
	t.Logf("the status told of the move after %v", time.Since(began))
	heal()
	for range 8 {
		if time.Sleep(time.Second); r.leaderOf(shard) == slow {
			t.Fatal("the lead went back")
		}
	}

	needsHosts := func() bool { return strings.Contains(r.ok("status"), "the store needs more hosts") }
	for _, m := range shard {
		r.stutter(m)
	}
	must.Eventually(t, "the status asks for hosts, since every server is slow", needsHosts)
}

func TestLeadsSpreadOverHostsThatShardsShare(t *testing.T) {
	r := newRig(t, local.Options{Machines: 1, Lease: shortLease})
	first := r.Shards[0]
	r.keepWriting()
	for seat := 1; seat < len(first); seat++ {
		var shard []*local.Member
		for i, beside := range first {
			shard = append(shard, r.MemberAt("store", fmt.Sprintf("store%d%c", seat+1, 'a'+i), beside.IP, seat))
		}
		r.Shards = append(r.Shards, shard)
		for _, m := range shard {
			m.AddFlags("--replicas", local.Addresses(shard))
			r.start(m)
		}
		r.ok("shard", "add", local.Addresses(shard))
	}
	began := time.Now()
	must.Eventually(t, "each host leads one shard", func() bool {
		hosts := map[netip.Addr]bool{}
		for _, shard := range r.Shards {
			if leader := r.leaderOf(shard); leader != nil {
				hosts[leader.IP] = true
			}
		}
		return len(hosts) == len(first)
	})
	t.Logf("the leads were spread after %v", time.Since(began))
}
