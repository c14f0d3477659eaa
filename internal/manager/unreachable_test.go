package manager_test

import (
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestAnUnreachableMachineIsNamedAndGetsNoWork(t *testing.T) {
	simulate(t, func(t *testing.T) {
		c := startCluster(t, 1, 3, lease.DefaultLength)
		c.deploy("b1", build(3, ""))
		say := func(machine int, problem string) {
			c.puppets[machine].with(func() { c.puppets[machine].unreachable = problem })
		}
		works := func(name string) bool {
			return slices.ContainsFunc(c.machine(name).Processes, func(p admin.Process) bool { return len(p.Modules) > 0 })
		}
		c.eventually("n2 works", func() bool { return works("n2") })
		say(2, "no such host")
		c.eventually("n2 is emptied", func() bool { return !works("n2") })
		c.equal(c.machine("n2").State, admin.MachineUnreachable)
		c.equal(c.machine("n2").Problem, "no such host")

		var conn *rpc.Conn
		c.puppets[1].with(func() { conn = c.puppets[1].conn })
		witnesses := must(control.Witnesses.Call(t.Context(), conn, control.None{}))(t)
		if len(witnesses) != 2 || witnesses[0].Name != "n0" || witnesses[0].Unreachable || witnesses[1].Name != "n2" || !witnesses[1].Unreachable {
			t.Errorf("the witnesses of n1 are %+v", witnesses)
		}

		say(0, "refused")
		say(1, "refused")
		c.eventually("all work when none can be called", func() bool { return works("n0") && works("n1") && works("n2") })
		say(2, "")
		c.eventually("only n2 works", func() bool { return !works("n0") && !works("n1") && works("n2") })
		c.equal(c.machine("n2").State, admin.MachineUp)
	})
}
