package storekeeper

import (
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

func TestABackupIsAsOldAsItsLastRestorableInstant(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0)
	ago := func(seconds time.Duration) kv.Instant { return kv.InstantOf(now.Add(-seconds * time.Second)) }
	plan, shards := manage.BackupPlan{Given: ago(600)}, &kv.Map{Epoch: 1, Shards: [][]string{{"127.0.0.1:1"}}}
	for name, c := range map[string]struct {
		progress kv.BackupProgress
		age      float64
		problem  string
	}{
		"well":     {kv.BackupProgress{Plan: plan.Given, Base: 1, Instant: ago(1)}, 1, ""},
		"copying":  {kv.BackupProgress{Plan: plan.Given, Instant: ago(1)}, 600, ""},
		"hanging":  {kv.BackupProgress{Plan: plan.Given, Base: 1, Instant: ago(30)}, 30, "has shipped nothing"},
		"full":     {kv.BackupProgress{Plan: plan.Given, Base: 1, Instant: ago(2), Problem: "no space"}, 2, "no space"},
		"old plan": {kv.BackupProgress{Plan: 1, Base: 1, Instant: ago(1)}, 600, "has shipped nothing"},
	} {
		in := kv.Inspection{Settings: kv.Settings{Map: shards}, Members: shards.Shards[0], Backup: c.progress}
		topology := &manage.Topology{Map: shards, Shards: []kv.Inspection{in}}
		h := judgeBackup(plan, topology, reach{Plan: plan.Given}.advance(topology, now), now)
		if h.AgeSeconds != c.age || !strings.Contains(h.Problem, c.problem) || (h.Problem == "") != (c.problem == "") {
			t.Errorf("%s: the age is %v, and the problem %q", name, h.AgeSeconds, h.Problem)
		}
	}
}

func TestABackupAgesWhileItsShardsOrderIsNotKnown(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0)
	ago := func(seconds time.Duration) kv.Instant { return kv.InstantOf(now.Add(-seconds * time.Second)) }
	plan, shards := manage.BackupPlan{Given: ago(600)}, &kv.Map{Epoch: 1, Shards: [][]string{{"127.0.0.1:1"}, {"127.0.0.1:2"}}}
	for second, want := range map[kv.Timescales]float64{"b.c": 1, "c": 30} {
		topology := &manage.Topology{Map: shards}
		for i, timescales := range []kv.Timescales{"a.b", second} {
			p := kv.BackupProgress{Plan: plan.Given, Base: 1, Instant: ago(1), Agreed: kv.Agreement{At: ago(29), From: ago(29), Timescales: timescales}}
			topology.Shards = append(topology.Shards, kv.Inspection{Settings: kv.Settings{Map: shards}, Members: shards.Shards[i], Backup: p})
		}
		h := judgeBackup(plan, topology, reach{plan.Given, ago(30), ago(30)}.advance(topology, now), now)
		if h.AgeSeconds != want || strings.Contains(h.Problem, "order") != (want > 1) {
			t.Errorf("with the timescales a.b and %s, the age is %v, and the problem %q", second, h.AgeSeconds, h.Problem)
		}
	}
}

// The shard that is removed had the later base, so the other's gives instants that the store never had.
func TestARemovedShardIsNoLossOfTheBackup(t *testing.T) {
	t.Parallel()
	plan, shards := manage.BackupPlan{Given: 1, Retention: time.Hour}, &kv.Map{Epoch: 1, Shards: [][]string{{"127.0.0.1:1"}, {"127.0.0.1:2"}}}
	topology := &manage.Topology{Map: shards, Shards: []kv.Inspection{
		{Backup: kv.BackupProgress{Plan: 1, Base: 10, Instant: 30}}, {Backup: kv.BackupProgress{Plan: 1, Base: 20, Instant: 30}},
	}}
	e := extent{}.follow(plan, topology, time.Time{})
	shards.Shards[1], topology.Shards[1], topology.Shards[0].Backup.Instant = nil, kv.Inspection{Removed: true}, 40
	e = e.follow(plan, topology, time.Time{})
	for listed, held := range []kv.Period{{From: 20, To: 40}, {From: 35, To: 40}} {
		topology.Shards[0].Extent = &kv.BackupExtent{Listed: kv.Instant(40 + listed), Held: []kv.Period{held}}
		if e = e.follow(plan, topology, time.Time{}); (e.loss() != "") != (held.From > 20) {
			t.Errorf("when the target holds %v, the notice is %q", held, e.loss())
		}
	}
}

func TestABackupAgesWhileItsShardsShipUnderDifferentLeaderships(t *testing.T) {
	t.Parallel()
	now := time.Unix(1_800_000_000, 0)
	ago := func(seconds time.Duration) kv.Instant { return kv.InstantOf(now.Add(-seconds * time.Second)) }
	plan, shards := manage.BackupPlan{Given: ago(600)}, &kv.Map{Epoch: 1, Shards: [][]string{{"127.0.0.1:1"}, {"127.0.0.1:2"}}}
	present := kv.Tenure{Leadership: 2, Through: ago(1)}
	for second, want := range map[kv.Tenure]float64{present: 1, {}: 1, {Leadership: 1, Through: ago(1)}: 30, {Leadership: 2, Through: ago(2)}: 30} {
		topology := &manage.Topology{Map: shards}
		for i, tenure := range []kv.Tenure{present, second} {
			p := kv.BackupProgress{Plan: plan.Given, Base: 1, Instant: ago(1), Tenure: tenure}
			topology.Shards = append(topology.Shards, kv.Inspection{Settings: kv.Settings{Map: shards}, Members: shards.Shards[i], Backup: p})
		}
		h := judgeBackup(plan, topology, reach{plan.Given, ago(30), ago(30)}.advance(topology, now), now)
		if h.AgeSeconds != want || strings.Contains(h.Problem, "leading manager") != (want > 1) {
			t.Errorf("with the tenure %v, the age is %v, and the problem %q", second, h.AgeSeconds, h.Problem)
		}
	}
}
