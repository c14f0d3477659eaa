package manager

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/manager/rollout"
)

// A restored log may keep a build of v0.5.0 that had since been let go, after which keys were stored in a format that
// its Settle takes for closed. Only the keys can tell that, so they are read before such a build is cut to.

// keysUnreadKey is set by a restore, and deleted once the store has been seen to hold no such key.
const keysUnreadKey = records.Key[bool]("keys unread")

// A keyCheck decides whether one version may be cut to.
type keyCheck struct {
	version control.Version
	stop    context.CancelFunc
	verdict atomic.Pointer[keyVerdict]
}

// A keyVerdict is zero if the version may be cut to.
type keyVerdict struct{ waiting, failed string }

const readingKeys = "the managers are reading the store's idempotency keys, to learn whether this build can settle them"

// checkKeys holds back or fails a version that is otherwise ready. That comes last, since a
// store which is yet to be restored has no keys, and the nodes are kept stopped until it is.
func (c *rolloutRunner) checkKeys(active rollout.Rollout, build *control.Release, facts *rollout.Facts) {
	consent := active.AllowBreaking && !active.FollowsRestore()
	if !facts.Ready || active.Phase != rollout.Starting || consent || !build.Program.BuiltWithV05() || c.stores.shards.Load() == nil {
		return
	}
	if unread, err := keysUnreadKey.Get(c.group.State()); err == nil && !unread {
		return
	}
	if c.keys == nil {
		ctx, stop := context.WithCancel(c.ctx)
		check := &keyCheck{version: build.Version, stop: stop}
		check.verdict.Store(&keyVerdict{waiting: readingKeys})
		c.keys = check
		c.jobs.Go(func() {
			check.verdict.Store(c.readKeys(ctx, build, check))
			c.changed.Ring()
		})
	}
	if v := *c.keys.verdict.Load(); v != (keyVerdict{}) {
		facts.Ready, facts.Waiting, facts.Failed = false, v.waiting, v.failed
	}
}

// endKeyCheck stops a check whose rollout is over.
func (c *rolloutRunner) endKeyCheck(active rollout.Rollout) {
	if c.keys != nil && c.keys.version != active.Version {
		c.keys.stop()
		c.keys = nil
	}
}

// readKeys tries until it has a verdict, or ctx ends.
func (r *leaderState) readKeys(ctx context.Context, build *control.Release, check *keyCheck) *keyVerdict {
	if settles, err := r.callsSettle(build.Binary); err == nil && !settles {
		return &keyVerdict{}
	}
	// Gateways may store keys for as long as the leases from before the restore last.
	for wait := time.Until(r.stores.began.Add(lease.Stretch(r.state().Lease))); sleep.For(ctx, wait); wait = storeRetry {
		found, err := ledger.HasKeyThatV05CannotSettle(ctx, r.stores.client)
		if found {
			why := fmt.Sprintf("it has the library of %s, whose Settle would return false for keys that the store holds; "+
				"deploy a build with %s, or pass --allow-breaking", release.Previous, release.Current)
			r.notices.Record(notice.Subject{Kind: "build_refused"}, fmt.Sprintf("Version %d was dropped, since %s.", build.Version, why))
			return &keyVerdict{failed: why}
		}
		if err == nil {
			err = r.commit(keysUnreadKey.Delete())
		}
		if err == nil {
			return &keyVerdict{}
		}
		check.verdict.Store(&keyVerdict{waiting: readingKeys + ": " + err.Error()})
	}
	return &keyVerdict{waiting: readingKeys}
}
