package manager

import (
	"slices"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
)

// What one process has seen of which modules use a table holds for every process of that binary, and for no other binary.
// So the managers keep it, and a sweep need not wait for another use after a restart, or when the binary is deployed again.

const tableUsersKey = records.Key[tableUsers]("table-users")

// The latest maxUsedBinaries are remembered, each with up to maxTableUsers.
const (
	maxUsedBinaries = 8
	maxTableUsers   = 1024
)

// tableUsers has the latest binary last. It is replaced, and never edited.
type tableUsers []binaryUsers

type binaryUsers struct {
	Binary string
	Users  []schema.User
}

func (t tableUsers) of(binary string) []schema.User {
	if i := slices.IndexFunc(t, func(b binaryUsers) bool { return b.Binary == binary }); i >= 0 {
		return t[i].Users
	}
	return nil
}

// with reports whether seen has anything to add.
func (t tableUsers) with(binary string, seen []schema.User) (_ tableUsers, added bool) {
	users := slices.Clip(t.of(binary))
	for _, user := range seen {
		if len(users) < maxTableUsers && !slices.Contains(users, user) {
			users, added = append(users, user), true
		}
	}
	if !added {
		return t, false
	}
	others := slices.DeleteFunc(slices.Clone(t), func(b binaryUsers) bool { return b.Binary == binary })
	return append(others[max(0, len(others)+1-maxUsedBinaries):], binaryUsers{binary, users}), true
}

// noteTableUsers logs what the processes have newly seen. The caller holds r.deciding.
func (r *leaderState) noteTableUsers() {
	_, placers := r.running()
	known, changed := *r.tableUsers.Load(), false
	var nodes []fleet.Node
	if len(placers) > 0 && r.upgraded() {
		nodes = r.fleet.Snapshot().Nodes
	}
	for _, n := range nodes {
		for _, p := range placers {
			for _, process := range n.Of(p.release).Processes {
				var added bool
				known, added = known.with(p.release.Binary, process.Users)
				changed = changed || added
			}
		}
	}
	if changed && r.commit(tableUsersKey.Set(known)) == nil { // The processes go on reporting them after a failure.
		r.tableUsers.Store(&known)
		r.changed.Ring()
	}
}
