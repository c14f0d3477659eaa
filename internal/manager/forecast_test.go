package manager

import (
	"strconv"
	"testing"

	"github.com/placewell/placewell/internal/manager/heal"
	"github.com/placewell/placewell/internal/manager/planner"
)

func TestAForecastCountsOnlyTheMembersThatAreAlive(t *testing.T) {
	t.Parallel()
	dead := func(s *heal.Server, _ *heal.Member) { s.Up = false }
	failing := func(s *heal.Server, _ *heal.Member) { s.Failing = true }
	catchingUp := func(_ *heal.Server, m *heal.Member) { m.Trusted = false }
	for name, c := range map[string]struct {
		zones    string // a letter for each member
		database bool
		first    func(*heal.Server, *heal.Member)
		fatal    string
	}{
		"whole":                            {zones: "abc"},
		"two seats in a zone":              {zones: "abb", fatal: "b"},
		"one is dead":                      {zones: "abc", first: dead, fatal: "b"},
		"one has a failing disk":           {zones: "abc", first: failing, fatal: "b"},
		"one is catching up":               {zones: "abc", first: catchingUp, fatal: "b"},
		"one of five is dead":              {zones: "aabcc", first: dead, fatal: "c"},
		"one of five in five zones":        {zones: "abcde", first: dead},
		"one of a database's two is dead":  {zones: "ab", database: true, first: dead, fatal: "b"},
		"one of a database's three is too": {zones: "abc", database: true, first: dead},
	} {
		view := heal.View{Servers: map[string]heal.Server{}, NodeZones: []string{"a", "b", "c"}}
		group := heal.Group{Name: "shard 1", Database: c.database}
		for i, zone := range c.zones {
			server, member := heal.Server{Zone: string(zone), Up: true}, heal.Member{Address: strconv.Itoa(i), Trusted: !c.database}
			if i == 0 && c.first != nil {
				c.first(&server, &member)
			}
			view.Servers[member.Address], group.Members = server, append(group.Members, member)
		}
		view.Groups = []heal.Group{group}
		if got := withGroups(&planner.ZoneLoss{Survives: true}, view); got.Survives != (c.fatal == "") || got.Zone != c.fatal {
			t.Errorf("%s: the fleet %v", name, got)
		}
	}
}
