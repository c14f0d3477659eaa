package audit

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

var relayedTotal = regexp.MustCompile(`(?m)^placewell_store_relayed_total\S* (\S+)$`)

// receipts is how many the servers of the first shard have sent since they started.
func (r *rig) receipts() (total float64) {
	for _, m := range r.Shards[0] {
		response, err := http.Get("http://" + m.Metrics + "/metrics")
		must.Pass(r.t, err)
		page := must.Have(io.ReadAll(response.Body))(r.t)
		must.Pass(r.t, response.Body.Close())
		for _, match := range relayedTotal.FindAllSubmatch(page, -1) {
			total += must.Have(strconv.ParseFloat(string(match[1]), 64))(r.t)
		}
	}
	return total
}

// awaitReceipts returns once followers answer writes, so that the next fault meets them.
func (r *rig) awaitReceipts() {
	r.t.Helper()
	r.settle()
	before := r.receipts()
	r.await("followers send receipts", func() bool { return r.receipts() > before+200 })
}

// startHot is start, with a second load on a few hot keys until stop is called.
func startHot(t *testing.T) (r *rig, stop func()) {
	r = start(t, "a", 1)
	hot := r.Hot(*seed + 1)
	stop = background(func(ctx context.Context) { hot.Run(ctx, 360) })
	t.Cleanup(stop)
	return r, stop
}

func TestReceiptsWhileAReplicaIsStruck(t *testing.T) {
	fullOnly(t)
	r, stop := startHot(t)
	for _, how := range []string{"kill", "pause", "wipe", "cut off"} {
		for role := range r.Shards[0] {
			r.awaitReceipts()
			r.strikeIn(func() {}, 0, how, r.byRole(r.Shards[0])[role], 2500*time.Millisecond)
		}
	}
	r.awaitReceipts()
	stop()
	r.finish()
}

// A write that a follower has answered is on its disk and the leader's, and perhaps on no other.
func TestReceiptsWhileTwoReplicasAreStruck(t *testing.T) {
	fullOnly(t)
	r, stop := startHot(t)
	for follower := 1; follower <= 2; follower++ {
		r.awaitReceipts()
		members := r.byRole(r.Shards[0])
		r.outage("kill the leader and "+members[follower].Name, func() {
			kill(members[0], members[follower])
			r.boot(members[follower])
			time.Sleep(2 * time.Second)
			r.boot(members[0])
		})
		r.awaitReceipts()
		members = r.byRole(r.Shards[0])
		r.outage("wipe the leader while "+members[follower].Name+" lags", func() {
			members[follower].Pause()
			time.Sleep(300 * time.Millisecond) // too short for clients to give up their connections to it
			r.destroy(members[0])
			members[follower].Resume()
			time.Sleep(2 * time.Second)
			r.boot(members[0])
		})
	}
	r.awaitReceipts()
	stop()
	r.finish()
}
