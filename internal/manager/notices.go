package manager

import (
	"cmp"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
)

// mostNotices bounds the notices in a status. The metrics count them all.
const mostNotices = 1000

// allNotices returns this leader's notices and those of the machines that are up.
func (r *leaderState) allNotices(snapshot fleet.Snapshot) []notice.Notice {
	resigned, _ := resignedKey.Get(r.group.State()) // A status is worth having without it.
	lists := [][]notice.Notice{r.notices.List(), resigned, stranded(r.state()), restartedRegression(r.state()), r.healer.round.Load().notices}
	for _, n := range snapshot.Nodes {
		if !n.Up {
			continue
		}
		list := notice.Merge(notice.Most, n.Notices)
		for i := range list {
			list[i].Machine = cmp.Or(list[i].Machine, n.Machine.Name)
		}
		lists = append(lists, list)
	}
	return notice.Join(lists...)
}
