package node

import (
	"math"
	"strconv"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/gateway"
)

// bucketStride keeps one latency bucket for each doubling, since every machine
// has a series for each bucket of each route.
const bucketStride = 3

// measure needs no manager, so that a node that is cut off can say so.
func (n *node) measure(p metrics.Page) {
	totals := n.gateway.Totals()
	p.Gauge("lease_remaining_seconds", "Time until this machine must stop serving.", totals.LeaseLeft.Seconds())
	p.Flag("manager_connected", "Whether the node has a link to the leading manager.", n.connected.Load())
	p.Gauge("admitting_version", "The version that a request would get now, or 0.", float64(totals.Admitting))
	p.Gauge("requests_in_flight", "Requests in the gateway, streams included.", float64(totals.InFlight))
	p.Counter("holds_total", "Requests that waited for a cut or a release before they were admitted.", float64(totals.Holds))
	p.Counter("hold_seconds_total", "The sum of those waits.", totals.Held.Seconds())
	for pattern, route := range totals.Routes {
		measureRoute(p, pattern, route)
	}
	p.Counter("machine_cpu_seconds_total",
		"CPU of the machine or, if it is shared, of the node and its processes.", n.supervisor.CPU().Seconds())
	p.Gauge("reserved_memory_bytes", "Memory kept ready for a rollout. The kernel takes it back under pressure.", float64(n.supervisor.Reserved()))
	p.CertificateExpiry(n.dialer.Credential.Expires())
	status := n.status()
	p.Gauge("silent_peers", "Machines that have stopped answering this one.", float64(len(status.Silent)))
	conditions, actions := notice.Count(status.Notices)
	for kind, n := range conditions {
		p.Gauge("conditions", "Standing conditions on this machine.", float64(n), "kind", kind)
	}
	for kind, n := range actions {
		p.Gauge("actions", "Actions that the runtime took here by itself, until an hour after the last of each.", float64(n), "kind", kind)
	}
	for _, v := range status.Versions {
		measureVersion(p, v)
	}
}

func measureRoute(p metrics.Page, pattern string, route gateway.RouteTotals) {
	for outcome, count := range route.Outcomes {
		p.Counter("requests_total", "Requests by Placewell-Outcome. The route is empty if one ended before it had any.",
			float64(count), "route", pattern, "outcome", outcome)
	}
	if pattern == "" {
		return
	}
	for class, count := range route.Statuses.ByClass() {
		p.Counter("responses_total", "Responses by the class of their status.", float64(count), "route", pattern, "class", class)
	}
	p.Counter("gateway_hops_total", "Requests that were sent to another machine.", float64(route.Hops), "route", pattern)
	var count uint64
	within := map[float64]uint64{}
	for bucket, n := range route.Latency {
		if count += n; bucket%bucketStride == 0 {
			within[math.Round(control.LatencyBound(bucket).Seconds()*1e6)/1e6] = count
		}
	}
	p.Histogram("request_duration_seconds", "Time from a request's admission to its end.", count, route.Time, within, "route", pattern)
}

func measureVersion(p metrics.Page, v control.VersionStatus) {
	var modules, memory, crashes float64
	for _, process := range v.Processes {
		crashes += float64(process.Crashes)
		for _, m := range process.Running {
			modules, memory = modules+1, memory+float64(m.Memory)
		}
	}
	version := strconv.FormatUint(v.Version, 10)
	p.Gauge("modules_running", "Modules that take calls on this machine.", modules, "version", version)
	p.Gauge("module_memory_bytes", "Their live heap when they started.", memory, "version", version)
	p.Counter("process_crashes_total", "Crashes of the version's present processes.", crashes, "version", version)
}
