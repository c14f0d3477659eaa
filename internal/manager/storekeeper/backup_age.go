package storekeeper

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/records"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// A backup is as old as the last instant that a restore would accept. The managers need not reach the target, so they take that
// from what each shard has shipped and read back. It moves only when every shard has shipped more, and is never after archive.Catalog.Latest.

const (
	// backupLate is the age at which a backup is a problem. It leaves room for an election, and for a look that is a few seconds old.
	backupLate = 10 * time.Second
	// reachKey is logged every logReachEvery, for a later leader that finds a shard silent.
	logReachEvery = 3 * time.Second
	reachKey      = records.Key[reach]("backup-reach")
)

const contestedTarget = "its target also holds another history of this store, such as a rehearsal's or that of the cluster which this is a copy of, " +
	"so nothing is pruned, and a restore needs --history; run `placewell backup start` with an empty target"

const unorderedShards = "the shards cannot compare their clocks, or those disagree, so the order of their writes is not known, and no instant after %v can be restored"

const unledShards = "the leader of some shard has not had the backup's plan from the leading manager, so no instant after %v can be restored; check the links between them"

// A reach is the last instant to which the backup of a plan was known to restore the store, or 0.
// Seen is when it last moved, by the managers' clock, since instants may run ahead of that.
type reach struct{ Plan, Instant, Seen kv.Instant }

// backupState is what a Keeper has in memory of the continuous backup.
type backupState struct {
	// planning is held from reading the stored plan until its successor is logged.
	planning sync.Mutex
	// leadership is the random number under which the shards write while this manager leads. planning guards it.
	leadership uint64
	// told has the entries of storedPlan.Forgotten whose servers have answered.
	told sync.Map

	measuring sync.Mutex
	reach     reach
	extent    extent
	// unshipped has, for each shard, when it was first seen to serve and not to ship in its present generation.
	unshipped map[kv.ShardID]sighting
}

// shippedByAll returns the instants for which every shard says that it has shipped a base and the log since.
func shippedByAll(plan kv.Instant, topology *manage.Topology) (all kv.Period, exist bool) {
	all.To = math.MaxUint64
	for _, i := range topology.Map.Present() {
		switch p := topology.Shards[i].Backup; {
		case p.Ended:
			all.From = max(all.From, p.Base)
		case p.Plan != plan || p.Base == 0:
			return all, false
		default:
			all = kv.Period{From: max(all.From, p.Base), To: min(all.To, p.Instant)}
		}
	}
	return all, all.From != 0 && all.From <= all.To
}

// checkProvenance returns the reason for which a restore would refuse an instant that every shard has shipped, or nil.
func checkProvenance(topology *manage.Topology, at kv.Instant) error {
	var shards []manage.Provenance
	for _, i := range topology.Map.Present() {
		if p := topology.Shards[i].Backup; !p.Ended {
			shards = append(shards, provenanceOf(p, at))
		}
	}
	return manage.CheckProvenance(shards)
}

// provenanceOf returns the part of a shard's provenance at an instant that its progress shows. The target may show more.
func provenanceOf(p kv.BackupProgress, at kv.Instant) (known manage.Provenance) {
	known.Leaderships.Said, known.Timescales.Said = p.Tenure.Leadership != 0, p.Agreed.At != 0
	if at <= p.Tenure.Through {
		known.Leaderships.List = []string{fmt.Sprint(p.Tenure.Leadership)}
	}
	if at >= p.Agreed.From {
		known.Timescales.List = p.Agreed.Timescales.List()
	}
	return known
}

// advance returns the reach that follows r, by the shards' accounts.
func (r reach) advance(topology *manage.Topology, now time.Time) reach {
	if slices.ContainsFunc(topology.Shards, func(in kv.Inspection) bool { return in.Backup.Damage != "" }) {
		return reach{Plan: r.Plan}
	}
	shipped, exist := shippedByAll(r.Plan, topology)
	if exist && shipped.To > r.Instant && checkProvenance(topology, shipped.To) == nil {
		r.Instant, r.Seen = shipped.To, kv.InstantOf(now)
	}
	return r
}

func (k *Keeper) measureBackup(plan manage.BackupPlan, topology *manage.Topology) (reach, extent) {
	b := &k.backup
	b.measuring.Lock()
	defer b.measuring.Unlock()
	if b.reach.Plan != plan.Given {
		b.reach, _ = reachKey.Get(k.leader.Log()) // Without it, the backup only looks older.
	}
	if b.reach.Plan != plan.Given {
		b.reach = reach{Plan: plan.Given}
	}
	if b.extent.Plan == 0 {
		b.extent, _ = extentKey.Get(k.leader.Log()) // Without it, the next listing is the first.
	}
	b.reach, b.extent = b.reach.advance(topology, time.Now()), b.extent.follow(plan, topology, time.Now())
	b.extent.Oldest = cmp.Or(b.extent.Oldest, b.reach.Instant)
	return b.reach, b.extent
}

// recordBackup lists a problem or a loss among the conditions, and logs the backup's measures when that is due.
func (k *Keeper) recordBackup(topology *manage.Topology) error {
	failing, lost := notice.Subject{Kind: "backup_failing"}, notice.Subject{Kind: "backup_lost"}
	h := k.backupHealth(topology)
	if h != nil && h.Problem != "" {
		k.leader.Notices.Raise(failing, "the continuous backup is failing or late")
	} else {
		k.leader.Notices.Clear(failing)
	}
	if h != nil && h.Lost != "" {
		k.leader.Notices.Raise(lost, h.Lost)
	} else {
		k.leader.Notices.Clear(lost)
	}
	plan, _ := k.backupPlan(topology) // The shards may still carry out one that cannot be given out.
	if plan.Stops() {
		return nil
	}
	now, held := k.measureBackup(plan, topology)
	logged, _ := reachKey.Get(k.leader.Log()) // It is replaced, as is the next.
	loggedHeld, _ := extentKey.Get(k.leader.Log())
	var writes []records.Write
	if logged.Plan != now.Plan || now.Seen.Time().Sub(logged.Seen.Time()).Abs() >= logReachEvery {
		writes = append(writes, reachKey.Set(now))
	}
	if writes != nil || held.loss() != loggedHeld.loss() || held.Oldest != loggedHeld.Oldest {
		writes = append(writes, extentKey.Set(held))
	}
	if writes == nil {
		return nil
	}
	return k.leader.Commit(writes...)
}

// backupHealth returns nil if no continuous backup is planned.
func (k *Keeper) backupHealth(topology *manage.Topology) *admin.BackupHealth {
	shards := k.shards.Load()
	if shards == nil {
		return nil
	}
	if topology == nil || topology.Map == nil {
		topology = &manage.Topology{Map: shards, Shards: make([]kv.Inspection, len(shards.Shards))} // None has been asked yet.
	}
	plan, err := k.backupPlan(topology)
	if plan.Stops() {
		return nil
	}
	restorable, held := k.measureBackup(plan, topology)
	h := judgeBackup(plan, topology, restorable, time.Now())
	if h.Lost = held.loss(); held.Oldest != 0 {
		h.Oldest = held.Oldest.Time()
	}
	if !shipsDespite(err) || err != nil && h.Problem == "" {
		h.Problem = err.Error()
	}
	return h
}

func judgeBackup(plan manage.BackupPlan, topology *manage.Topology, restorable reach, now time.Time) *admin.BackupHealth {
	since := cmp.Or(min(restorable.Instant, restorable.Seen), plan.Given)
	h := &admin.BackupHealth{
		Target: plan.Target.Location, Retention: plan.Retention.String(),
		AgeSeconds: max(now.Sub(since.Time()), 0).Seconds(), Copying: restorable.Instant == 0,
	}
	for _, i := range topology.Map.Present() {
		in, logged := topology.Shards[i], since
		obeys := in.Backup.Plan == plan.Given
		if obeys {
			logged = max(logged, in.Backup.Instant)
		}
		h.Copying = h.Copying || in.Answered() && !in.Backup.Ended && (!obeys || in.Backup.Base == 0)
		switch {
		case in.Backup.Ended:
		case in.Answered() && in.Members == nil:
			h.Problem = topology.Name(i) + " is on PostgreSQL, which leaves continuous backup to the database's own tools"
		case obeys && in.Backup.Problem != "":
			h.Problem = topology.Name(i) + ": " + in.Backup.Problem
		case obeys && in.Backup.Contested && h.Problem == "":
			h.Problem = contestedTarget
		case now.Sub(logged.Time()) > backupLate && h.Problem == "":
			h.Problem = fmt.Sprintf("%s has shipped nothing that is later than %v", topology.Name(i), logged)
		}
	}
	if shipped, exist := shippedByAll(plan.Given, topology); exist && h.AgeSeconds > backupLate.Seconds() && h.Problem == "" {
		switch err := checkProvenance(topology, shipped.To); {
		case errors.Is(err, manage.ErrUnordered):
			h.Problem = fmt.Sprintf(unorderedShards, since)
		case err != nil:
			h.Problem = fmt.Sprintf(unledShards, since)
		}
	}
	return h
}
