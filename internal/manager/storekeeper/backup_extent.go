package storekeeper

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A shard mends a target that has lost files by shipping a new base, and the backup's age then shows nothing. But earlier
// instants may be gone. So the managers remember what the target has held, and say so when it holds less than the retention allows.

// extentKey is logged with reachKey, and at once when something is lost.
const extentKey = records.Key[extent]("backup-extent")

// An extent is what the managers know of the instants that the backup of a plan restores.
type extent struct {
	Plan      kv.Instant
	Target    string
	Retention time.Duration
	// BackupExtent is the last listing. Its Held has only the retention, and also what the shards have shipped since.
	kv.BackupExtent
	// Lost spans the instants that were held and no longer are. Damaged is when a shard last found damage.
	// Both stay until they are older than the retention, or the backup is started again.
	Lost    kv.Period
	Damaged kv.Instant
}

// follow returns the extent after a look at the shards.
func (e extent) follow(plan manage.BackupPlan, topology *manage.Topology, now time.Time) extent {
	if e.Plan != plan.Given {
		if e.forgetBefore(kv.InstantOf(now.Add(-e.Retention))); e.Target != plan.Target.Location {
			e = extent{}
		}
		e = extent{Plan: plan.Given, Target: plan.Target.Location, Retention: plan.Retention, BackupExtent: e.BackupExtent}
	}
	horizon := kv.InstantOf(now.Add(-plan.Retention))
	for _, in := range topology.Shards {
		if in.Backup.Plan != plan.Given {
			continue
		}
		e.Damaged = max(e.Damaged, in.Backup.Damaged)
		if in.Extent != nil && in.Extent.Listed > e.Listed {
			e.forgetBefore(horizon)
			e.take(*in.Extent)
		}
	}
	if shipped, whole := shippedByAll(plan.Given, topology); whole {
		e.extend(shipped)
	}
	e.forgetBefore(horizon)
	return e
}

// extend adds only what follows the periods that are held, since an earlier instant may have needed a shard that has been removed.
func (e *extent) extend(shipped kv.Period) {
	held := slices.Clone(e.Held) // A listing shares it with the topology.
	if last := len(held) - 1; last >= 0 && shipped.From <= held[last].To+1 {
		held[last].To = max(held[last].To, shipped.To)
	} else {
		held = append(held, shipped)
	}
	e.Held = held
}

// take replaces the last listing. What was shipped after the end of the new one may have been put while that was made.
func (e *extent) take(listing kv.BackupExtent) {
	missing := e.Held
	for _, held := range listing.Held {
		missing = without(missing, held)
	}
	var end kv.Instant
	if len(listing.Held) > 0 {
		end = listing.Held[len(listing.Held)-1].To
	}
	e.BackupExtent = listing
	for _, p := range missing {
		if p.From > end {
			e.Held = append(slices.Clip(e.Held), p)
		} else {
			e.Lost = kv.Period{From: min(cmp.Or(e.Lost.From, p.From), p.From), To: max(e.Lost.To, p.To)}
		}
	}
}

// forgetBefore leaves out what the retention no longer covers.
func (e *extent) forgetBefore(horizon kv.Instant) {
	e.Held = without(e.Held, kv.Period{To: horizon})
	if e.Lost.To < horizon {
		e.Lost = kv.Period{}
	}
	if e.Damaged < horizon {
		e.Damaged = 0
	}
}

// loss says what the backup has lost, or is empty.
func (e extent) loss() string {
	const advice = "; `placewell backup verify` shows what is left, and `placewell backup start` ends this notice"
	switch {
	case e.Lost != kv.Period{}:
		return fmt.Sprintf("the continuous backup has lost instants between %s and %s%s", toSecond(e.Lost.From), toSecond(e.Lost.To), advice)
	case e.Damaged != 0:
		return fmt.Sprintf("the continuous backup was found damaged at %s, and may have lost earlier instants%s", toSecond(e.Damaged), advice)
	}
	return ""
}

func toSecond(at kv.Instant) string { return at.Time().Format(time.RFC3339) }

// without returns the parts of some periods that lie outside another.
func without(periods []kv.Period, gone kv.Period) (left []kv.Period) {
	for _, p := range periods {
		if p.From < gone.From {
			left = append(left, kv.Period{From: p.From, To: min(p.To, gone.From-1)})
		}
		if p.To > gone.To {
			left = append(left, kv.Period{From: max(p.From, gone.To+1), To: p.To})
		}
	}
	return left
}
