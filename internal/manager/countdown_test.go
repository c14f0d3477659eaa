package manager_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Everything here reads one clock, so all the bounds on the cut must have an instant between them.
func TestFollowersCountDownToTheSameInstant(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const machines = 60 // enough for them to ask the followers
		c := startCluster(t, 3, 0, lease.DefaultLength)
		for i := range machines {
			p := newPuppet(fmt.Sprint("n", i), c.memory).withKeeper()
			c.start(func(ctx context.Context) { p.run(ctx, c.nodeDialer, c.addresses) })
			c.puppets = append(c.puppets, p)
		}
		c.eventually("the machines join", func() bool { return len(c.status().Machines) == machines })
		c.deploy("b1", build(3, ""))
		leader := c.status().Leader
		address := c.addresses[slices.IndexFunc(c.addresses, func(a string) bool { return a != leader })]
		follower := must(c.nodeDialer.Dial(t.Context(), address, rpc.Target{Role: pki.Manager, Service: control.FleetService}))(t)
		defer follower.Close()
		// A follower gives the leader only a moment to answer, which its first handshake can outlast.
		c.eventually("the leader's refusal is passed on", func() bool {
			countdown, err := lease.Count.Call(t.Context(), follower, 2)
			if err == nil {
				t.Fatalf("before the cut, the countdown is %+v", countdown)
			}
			return strings.Contains(err.Error(), "has not just cut to version 2")
		})

		wait := c.begin("b2", build(3, ""))
		var blueEnds, greenBegins clock.Time
		for giveUp := time.Now().Add(patience); greenBegins == 0 || clock.Now() < greenBegins; {
			sent := clock.Now()
			countdown, err := lease.Count.Call(t.Context(), follower, 2)
			if err == nil {
				greenBegins = clock.Now().Add(countdown.After)
			} else if time.Now().After(giveUp) {
				t.Fatal(err)
			}
			if countdown.For > 0 {
				blueEnds = max(blueEnds, sent.Add(countdown.For))
			}
		}
		wait()
		c.allAdmit(2)
		for _, p := range c.puppets {
			p.with(func() {
				blueEnds, greenBegins = max(blueEnds, p.rights.Older.Until), min(greenBegins, p.rights.Newer.From)
			})
		}
		if blueEnds > greenBegins {
			t.Errorf("blue was admitted for %v after green", blueEnds.Sub(greenBegins))
		}
	})
}
