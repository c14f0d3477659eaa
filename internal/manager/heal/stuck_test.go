package heal

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/clock"
)

// steadyView returns three healthy shards, whose members are called 1a to 3c, and the spares s1 to s3.
func steadyView() View {
	v := View{Servers: map[string]Server{}}
	for id := uint64(1); id <= 3; id++ {
		g := Group{Name: fmt.Sprint("shard ", id), Leader: fmt.Sprint(id, "a"), ID: id, Applied: 9}
		for _, seat := range "abc" {
			address := fmt.Sprintf("%d%c", id, seat)
			g.Members = append(g.Members, Member{Address: address, Heard: true, Trusted: true, Healthy: true})
			v.Servers[address] = Server{Up: true, Led: true, Holds: id, Applied: 9}
		}
		v.Groups, v.Servers[fmt.Sprint("s", id)] = append(v.Groups, g), Server{Up: true}
	}
	return v
}

// watch shows a healer one view for several delays, and returns the members that it would replace, and its last plan.
func watch(v View, eachSecond func()) (replaced []string, plan Plan) {
	h := &Healer{Delay: delay * time.Second}
	for second := range 4 * delay {
		eachSecond()
		plan = h.Step(clock.Time(1).Add(time.Duration(second)*time.Second), v)
		for _, move := range plan.Moves {
			replaced = append(replaced, move.From)
			seat := &move.Group.Members[slices.Index(move.Group.Addresses(), move.From)]
			*seat = Member{Address: move.To, Heard: true, Trusted: true, Healthy: true}
		}
	}
	return slices.Sorted(slices.Values(replaced)), plan
}

func TestADeadMemberIsReplacedBesideAFullDisk(t *testing.T) {
	v := steadyView()
	v.Groups[0].Members = []Member{{Address: "1a", Heard: true, Trusted: true}, {Address: "1b", Heard: true, Trusted: true}, {Address: "1c"}}
	v.Servers["1c"] = Server{}
	if replaced, _ := watch(v, func() {}); !slices.Equal(replaced, []string{"1c"}) {
		t.Errorf("it replaces %v", replaced)
	}
}

func TestMembersThatCannotCatchUpAreReplacedAndHoldUpNoOther(t *testing.T) {
	for name, c := range map[string]struct {
		member   Member
		server   Server
		fetches  uint64
		replaced []string
	}{
		"given no copy":           {Member{Heard: true}, Server{Up: true}, 0, []string{"1c", "2c", "3c"}},
		"with another's state":    {Member{}, Server{Up: true, Holds: 77, Applied: 5}, 0, []string{"1c", "2c", "3c"}},
		"in the middle of a copy": {Member{Heard: true}, Server{Up: true}, 1, nil},
	} {
		v := steadyView()
		v.Groups[2].Members[2], v.Servers["3c"] = Member{Address: "3c"}, Server{}
		for i, address := range []string{"1c", "2c"} {
			c.member.Address = address
			v.Groups[i].Members[2] = c.member
		}
		replaced, _ := watch(v, func() {
			c.server.Fetched += c.fetches
			v.Servers["1c"], v.Servers["2c"] = c.server, c.server
		})
		if !slices.Equal(replaced, c.replaced) {
			t.Errorf("with two members %s, it replaces %v", name, replaced)
		}
	}
}

func TestAServerIsEitherASpareOrReportedAsUnused(t *testing.T) {
	v := steadyView()
	v.Servers["s1"] = Server{Up: true, Holds: 77}
	v.Servers["s2"] = Server{Up: true, Holds: 77, Applied: 5}
	v.Servers["s3"] = Server{Up: true, Full: true}
	if _, plan := watch(v, func() {}); !slices.Equal(v.Spares(false), []string{"s1"}) || !slices.Equal(plan.Unused, []string{"s2", "s3"}) {
		t.Errorf("the spares are %v, and %v are unused", v.Spares(false), plan.Unused)
	}
}
