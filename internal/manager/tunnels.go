package manager

import (
	"fmt"
	"time"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/fleet"
	"github.com/placewell/placewell/internal/manager/records"
)

const (
	// resignAfter is how long a leader bears being badly placed.
	resignAfter = 3 * time.Second
	// resignEvery is the least time between two resignations of one manager. It bounds
	// the elections in a network where none is better placed.
	resignEvery = 10 * time.Minute
)

// resignedKey holds the last resignation, which only a later leader can show.
const resignedKey = records.Key[[]notice.Notice]("resigned")

// followed returns the address of the leader, unless there is none or it is this manager.
func (m *manager) followed() string {
	if status, _ := m.group.Status(); status.Leader != m.Address {
		return status.Leader
	}
	return ""
}

// watchPaths hands over the lead if more machines come through one follower's tunnels than
// directly. They serve either way, but such a leader is likely to be cut off from the store too.
func (r *leaderState) watchPaths() {
	for wellPlaced := time.Now(); sleep.For(r.ctx, time.Second); {
		direct, tunnelled, busiest := countPaths(r.fleet.Snapshot())
		if busiest <= direct {
			wellPlaced = time.Now()
		}
		if !r.cutting() && time.Since(wellPlaced) >= resignAfter {
			r.resign(resignEvery, fmt.Sprintf("%d of %d machines had no direct path to it", tunnelled, tunnelled+direct))
		}
	}
}

// resign offers the lead to another manager, unless this one has done so within the pause.
func (r *leaderState) resign(pause time.Duration, reason string) {
	r.mu.Lock()
	due := time.Since(r.resigned) >= pause
	if due {
		r.resigned = time.Now()
	}
	r.mu.Unlock()
	if !due {
		return
	}
	var board notice.Board
	board.Record(notice.Subject{Kind: "leader_resigned", Machine: r.Address}, "This manager offered the lead to another, since "+reason+".")
	if r.commit(resignedKey.Set(board.List())) != nil {
		return
	}
	r.Logger.Warn("offering the lead to another manager", "reason", reason)
	// A hand-over needs word from the followers, which a bad link may lose for a while.
	for began := time.Now(); time.Since(began) < resignAfter && r.ctx.Err() == nil; sleep.For(r.ctx, time.Second) {
		r.group.Resign()
	}
}

// countPaths counts the machines that are up by their path, and those of the busiest follower.
func countPaths(snapshot fleet.Snapshot) (direct, tunnelled, busiest int) {
	carried := map[string]int{}
	for _, n := range snapshot.Nodes {
		switch {
		case !n.Up:
		case n.Via == "":
			direct++
		default:
			tunnelled++
			carried[n.Via]++
			busiest = max(busiest, carried[n.Via])
		}
	}
	return direct, tunnelled, busiest
}
