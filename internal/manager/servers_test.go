package manager

import (
	"testing"

	"github.com/placewell/placewell/internal/cluster/presence"
	"github.com/placewell/placewell/internal/replica"
)

func TestOnlyAShardsOwnLatestLeaderSpeaksForIt(t *testing.T) {
	t.Parallel()
	leads := func(term uint64, members ...string) *presence.Report {
		s := replica.Status{Address: members[0], Leading: true, Term: term}
		for _, address := range members {
			s.Members = append(s.Members, replica.Member{Address: address})
		}
		return &presence.Report{Replica: &s}
	}
	reports := map[string]*presence.Report{"a": leads(1, "a", "b", "c"), "b": leads(2, "b", "a", "spare"), "c": leads(3, "c", "x", "y")}
	if g := describeShard(0, []string{"a", "b", "c"}, reports); g.Leader != "b" || g.Members[2].Address != "spare" {
		t.Errorf("the shard is %+v", g)
	}
}
