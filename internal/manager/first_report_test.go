package manager_test

import (
	"testing"
	"time"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestANewLeaderTakesNoRateFromANodesFirstReport(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const backlog = 100_000
		c := startCluster(t, 1, 1, shortLease)
		c.allAdmit(c.deploy("b1", build(1, "")).Version)
		p := c.puppets[0]
		first := p.report()
		first.Profiles[0].Routes[0].Requests = backlog
		var old, conn *rpc.Conn
		p.with(func() { p.deaf, old = true, p.conn })
		c.startManager(c.stopLeader())
		c.eventually("the node finds the new leader", func() bool {
			p.with(func() { conn = p.conn })
			return conn != old
		})
		must(control.TellStatus.Call(t.Context(), conn, p.status()))(t)
		must(control.SendReport.Call(t.Context(), conn, first))(t)
		p.with(func() { p.deaf = false })
		time.Sleep(5 * time.Second)
		if route := c.status().Routes[0]; route.Requests < backlog || route.Recent.PerSecond > 100 {
			t.Errorf("10 requests a second read %.0f, with %d in all", route.Recent.PerSecond, route.Requests)
		}
	})
}
