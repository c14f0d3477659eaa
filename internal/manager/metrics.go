package manager

import (
	"cmp"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/store/queue"
)

// measure leaves the cluster's figures to the leader, so that sums are not doubled.
func (m *manager) measure(p metrics.Page) {
	m.group.Measure(p)
	r, err := m.leading()
	if err != nil {
		return
	}
	s, err := r.status(r.ctx, struct{}{})
	if err != nil {
		return
	}
	p.Gauge("serving_version", "The version whose cut came last, or 0.", float64(s.Serving))
	measureRollouts(p, s.Rollouts)
	p.Flag("release_regressed", "Whether the version that serves has been doing worse than the one before, since its verdict.", r.judging.hasRegressed())
	measurePlacement(p, s)
	measureZones(p, s)
	measureTasks(p, s.Tasks)
	for _, server := range s.Servers {
		p.Gauge("server_info", "Always 1, for each manager and store server.", 1,
			"address", server.Address, "role", server.Role, "zone", server.Zone, "group", server.Group, "state", server.State)
	}
	conditions, actions := notice.Count(r.allNotices(r.fleet.Snapshot()))
	for kind, n := range conditions {
		p.Gauge("fleet_conditions", "Standing conditions in the whole cluster.", float64(n), "kind", kind)
	}
	for kind, n := range actions {
		p.Gauge("fleet_actions", "Actions that the runtime took by itself, until an hour after the last of each.", float64(n), "kind", kind)
	}
	for _, route := range s.Routes {
		for outcome, n := range route.Outcomes {
			p.Counter("fleet_requests_total", "Requests that nodes have reported to this leader.",
				float64(n), "route", route.Pattern, "outcome", outcome)
		}
		for class, n := range route.Statuses {
			p.Counter("fleet_responses_total", "Their responses, by the class of their status.", float64(n), "route", route.Pattern, "class", class)
		}
		p.Counter("fleet_remote_calls_total", "The calls in them that left their process.",
			float64(route.RemoteCalls), "route", route.Pattern)
		p.Gauge("fleet_p99_seconds", "The 99th percentile of latency over the last 10 to 20 seconds, up to 26% high.",
			route.Recent.P99MS/1000, "route", route.Pattern)
	}
}

func measureRollouts(p metrics.Page, history []admin.Rollout) {
	states := map[string]float64{}
	var ended admin.Rollout
	var verdict string
	for _, r := range history {
		verdict = cmp.Or(r.Verdict, verdict)
		if states[r.State]++; r.State == admin.Done || r.State == admin.Dropped {
			ended = r
		}
	}
	for _, state := range []string{admin.Queued, admin.Starting, admin.Scheduled, admin.Draining} {
		p.Gauge("rollouts", "Rollouts that are under way.", states[state], "state", state)
	}
	p.Flag("last_rollout_dropped", "Whether the last rollout to end was dropped.", ended.State == admin.Dropped)
	p.Flag("last_deploy_bad", "Whether the last version to be judged was bad.", verdict == admin.Bad)
	p.Gauge("last_rollout_hold_seconds", "The longest that its cut held a request.", ended.MaxHoldMS/1000)
}

func measureZones(p metrics.Page, s admin.Status) {
	if loss := s.ZoneLoss; loss != nil {
		p.Flag("survives_zone_loss", "Whether the other zones could carry the present load if any one were lost.", loss.Survives)
		p.Gauge("machines_needed", "The machines, spread evenly over the zones, that would survive one's loss at the present load.", float64(loss.MachinesNeeded))
	}
	for zone, part := range s.Withheld {
		p.Gauge("zone_withheld", "The part of the work of a drained, lossy or returning zone that the others do.", part, "zone", zone)
	}
}

func measurePlacement(p metrics.Page, s admin.Status) {
	states, releases := map[string]float64{}, map[string]float64{}
	for _, m := range s.Machines {
		states[m.State]++
		if m.Release != "" {
			releases[m.Release]++
		}
	}
	for name, n := range releases {
		p.Gauge("machines_by_release", "Machines that are up, by the release of Placewell that their node runs.", n, "release", name)
	}
	for _, state := range []string{
		admin.MachineUp, admin.MachineSilent, admin.MachineExpired, admin.MachineDraining, admin.MachineDrained, admin.MachineUnreachable,
	} {
		p.Gauge("machines", "Machines by their state.", states[state], "state", state)
	}
	if backup := s.Store.Backup; backup != nil {
		p.Gauge("backup_age_seconds", "The age of the last instant to which the continuous backup can restore the store.", backup.AgeSeconds)
		p.Flag("backup_problem", "Whether the continuous backup is failing or late.", backup.Problem != "")
		p.Flag("backup_lost", "Whether the continuous backup has lost instants that its retention covers, or was found damaged.", backup.Lost != "")
		if !backup.Oldest.IsZero() {
			p.Gauge("backup_oldest_timestamp_seconds", "The first instant to which the continuous backup can restore the store.", float64(backup.Oldest.UnixMicro())/1e6)
		}
	}
	p.Flag("store_problem", "Whether a shard is lost or silent, or holds records that the program cannot read.", s.Store.Problem() != "")
	p.Flag("placement_stuck", "Whether the program's constraints cannot be met.", s.Problem != "")
	p.Flag("placement_frozen", "Whether an operator has frozen placement.", s.Controls.Frozen)
	p.Counter("module_starts_total", "Replicas that moves have started under this leader.", float64(s.ModuleStarts))
	for module, n := range s.ModuleReplicas() {
		p.Gauge("module_replicas", "Processes of the serving version that run the module.", float64(n), "module", module)
	}
}

func measureTasks(p metrics.Page, backlogs []queue.Backlog) {
	for _, b := range backlogs {
		for state, n := range map[string]queue.Count{"waiting": b.Waiting, "due": b.Due, "running": b.Running, "failed": b.Failed, "held": b.Held} {
			p.Gauge("tasks", "Stored tasks, counted up to 10,000.", float64(n), "task", b.Kind, "state", state)
		}
		p.Gauge("task_late_seconds", "How long the first of the due tasks has been due.", b.LateSeconds, "task", b.Kind)
	}
}
