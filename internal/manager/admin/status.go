// Package admin is the operator's side of the manager: the commands that it
// takes and the status that it gives. The JSON forms are what --json prints.
package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/manager/phases"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// Status is the state of the cluster, as its leading manager sees it.
type Status struct {
	Leader   string    `json:"leader"`
	Serving  uint64    `json:"serving"`
	Managers []Replica `json:"managers"`
	// Servers lists every manager and store server, spares included.
	Servers []Server `json:"servers,omitempty"`
	// Standby is the version that is kept warm for a rollback, or 0.
	Standby uint64 `json:"standby,omitempty"`
	// Stores is nil until a shard has been added.
	Stores   *kv.Map     `json:"stores"`
	Store    StoreHealth `json:"store"`
	Machines []Machine   `json:"machines"`
	Controls Controls    `json:"controls"`
	Shapes   []Shape     `json:"shapes"`
	// Edges is the call graph between modules, and HotEdges its busiest remote part. Both are empty while no machine reports.
	Edges    []planner.EdgeSummary `json:"edges"`
	HotEdges []planner.EdgeSummary `json:"hot_edges"`
	// Pending says what a move waits for, and Problem why placement is stuck.
	Pending string `json:"pending,omitempty"`
	Problem string `json:"problem,omitempty"`
	// ZoneLoss is nil unless a version serves in several zones.
	ZoneLoss *planner.ZoneLoss `json:"zone_loss,omitempty"`
	// Withheld gives, for each zone that is drained, lossy or just back, the part of its work that the others do.
	Withheld map[string]float64 `json:"withheld,omitempty"`
	// Notices holds the standing conditions, oldest first, and then the runtime's own actions, latest first.
	Notices []notice.Notice `json:"notices,omitempty"`
	// Rollouts holds the latest, oldest first.
	Rollouts []Rollout `json:"rollouts"`
	Routes   []Route   `json:"routes"`
	// RepeatedRollbacks counts the rollback commands that started nothing new.
	RepeatedRollbacks uint64 `json:"repeated_rollbacks,omitempty"`
	// TurnedAway counts the requests that were lately refused before they had a route.
	TurnedAway uint64 `json:"turned_away,omitempty"`
	// Tasks has the kinds that the serving version declares, and any others of which some are stored.
	Tasks []queue.Backlog `json:"tasks,omitempty"`
	// LeaderSince is when this leader began to count. It knows nothing of the requests before.
	LeaderSince time.Time `json:"leader_since,omitzero"`
	// ModuleStarts counts replicas started by re-placement under this leader.
	ModuleStarts uint64 `json:"module_starts"`
}

// ModuleReplicas counts, for each module of the serving version, the processes
// that run it now.
func (s Status) ModuleReplicas() map[string]int {
	replicas := map[string]int{}
	for _, shape := range s.Shapes {
		for _, module := range shape.Modules {
			replicas[module] = 0
		}
	}
	for _, m := range s.Machines {
		for _, p := range m.Processes {
			for _, module := range p.Modules {
				if p.Version == s.Serving {
					replicas[module]++
				}
			}
		}
	}
	return replicas
}

// Replica is one member of the managers' group, or of a shard's.
type Replica struct {
	Address string `json:"address"`
	Zone    string `json:"zone,omitempty"`
	// State is "leader", "follower", "catching up", "empty" or "unreachable".
	State string `json:"state"`
	// Release is the release of Placewell that it runs, if that is known.
	Release string `json:"release,omitempty"`
	// Waiting says why it is not healthy.
	Waiting string `json:"waiting,omitempty"`
}

// Controls is what the operator has asked of placement.
type Controls struct {
	Frozen bool `json:"frozen"`
	// Apart lists pairs of modules that may not share a process.
	Apart [][2]string `json:"apart"`
	// Drained lists the machines that are to run no modules, in order.
	Drained []string `json:"drained"`
	// DrainedZones lists the zones that are to run no modules, take no requests and lead no group.
	DrainedZones []string `json:"drained_zones,omitempty"`
}

// Drains reports whether the operator has drained a machine, or its zone.
func (c *Controls) Drains(machine, zone string) bool {
	_, found := slices.BinarySearch(c.Drained, machine)
	return found || slices.Contains(c.DrainedZones, zone)
}

// The states of a machine.
const (
	MachineUp       = "up"
	MachineSilent   = "silent"   // it gets no work, but its lease may be live
	MachineDraining = "draining" // its modules are being moved away
	MachineDrained  = "drained"  // it runs no modules; its gateway still serves
	MachineExpired  = "expired"  // its lease has ended
	// MachineUnreachable is that of a machine which the others cannot call. Its gateway still serves.
	MachineUnreachable = "unreachable"
)

// Machine is one node.
type Machine struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	Gateway string `json:"gateway"`
	Zone    string `json:"zone,omitempty"`
	State   string `json:"state"`
	// Release is the release of Placewell that its node runs, if it is up.
	Release string `json:"release,omitempty"`
	// Platform is the GOOS/GOARCH of the binaries that it can run.
	Platform string `json:"platform,omitempty"`
	// CPU is the share of its cores in use.
	CPU       float64   `json:"cpu"`
	Problem   string    `json:"problem,omitempty"`
	Processes []Process `json:"processes"`
}

// Trouble says what is wrong with the machine and its processes, if anything.
func (m Machine) Trouble() string {
	troubles := []string{m.Problem}
	for _, p := range m.Processes {
		if p.Crashes > 0 {
			troubles = append(troubles, fmt.Sprintf("crashes of version %d: %d", p.Version, p.Crashes), p.Problem)
		} else if p.Problem != "" {
			troubles = append(troubles, fmt.Sprintf("version %d: %s", p.Version, p.Problem))
		}
	}
	return strings.Join(slices.DeleteFunc(troubles, func(s string) bool { return s == "" }), "; ")
}

// Process is one process of a user's binary.
type Process struct {
	Version uint64   `json:"version"`
	PID     int      `json:"pid"`
	Address string   `json:"address"`
	Modules []string `json:"modules"`
	Crashes int      `json:"crashes,omitempty"`
	Problem string   `json:"problem,omitempty"`
	// LastCrash is zero if it has not crashed.
	LastCrash time.Time `json:"last_crash,omitzero"`
	// Writes and Reads are as in control.ProcessStatus.
	Writes []string `json:"-" cbor:"Writes,omitempty"`
	Reads  []string `json:"-" cbor:"Reads,omitempty"`
}

// Shape is one group of modules of the serving version.
type Shape struct {
	Modules []string `json:"modules"`
	// Replicas counts its planned processes, and Ready those that run all of it on a machine that is heard and can be called.
	Replicas int   `json:"replicas"`
	Ready    int   `json:"ready"`
	Memory   int64 `json:"memory_bytes"`
}

// The states of a rollout, in order. It ends as done or dropped.
const (
	Queued    = "queued"    // behind another
	Starting  = "starting"  // green starts beside blue
	Scheduled = "scheduled" // green is ready, and the cut has an instant
	Draining  = "draining"  // green serves, and blue finishes its work and exits
	Done      = "done"
	Dropped   = "dropped"
)

// The verdicts on a version.
const (
	Good     = "good"
	Untested = "untested" // the program had too few requests to tell, and none went wrong
	Doubtful = "doubtful" // it cannot be blamed, and cannot be called good either
	Bad      = "bad"
)

// Rollout is the history of one deploy or rollback.
type Rollout struct {
	ID      string `json:"id"`
	Version uint64 `json:"version"`
	// Binary is the executable's SHA-256.
	Binary   string `json:"binary"`
	Rollback bool   `json:"rollback,omitempty"`
	// Restart says that it only runs the serving build again, for a secret or after a restore.
	Restart bool `json:"restart,omitempty"`
	// Restores is the version that first ran the build which a rollback restores.
	Restores uint64 `json:"restores,omitempty"`
	Commit   string `json:"commit,omitempty"`
	// Credential is the name in the certificate that asked for it, or empty if the runtime did.
	Credential string `json:"credential,omitempty"`
	// By is who asked for it, by their own account.
	By      string `json:"by,omitempty"`
	Message string `json:"message,omitempty"`
	// Settings names the settings that it changes.
	Settings string `json:"settings,omitempty"`
	// SettingsPending says that it will take the settings that serve when its turn comes.
	SettingsPending bool `json:"settings_pending,omitempty"`
	// Warning has a line for each change of a table for which writes may be refused. Only the answer to a deploy has it.
	Warning string `json:"warning,omitempty"`
	// Tried says on which routes it was tried on copies of requests, and why not on the others. It has several lines.
	Tried string `json:"tried,omitempty"`
	// Verdict and Evidence say how it did against the version before, if it has been judged.
	Verdict  string `json:"verdict,omitempty"`
	Evidence string `json:"evidence,omitempty"`
	// Regression says how it did worse after its verdict, unless it was seen to recover.
	Regression string `json:"regression,omitempty"`
	// Undone is the rollback that ended it after its cut.
	Undone uint64 `json:"undone_by,omitempty"`
	State  string `json:"state"`
	// Reason says what it waits for, or why it was dropped.
	Reason    string    `json:"reason,omitempty"`
	Requested time.Time `json:"requested"`
	Started   time.Time `json:"started,omitzero"`
	Cut       time.Time `json:"cut,omitzero"`
	Ended     time.Time `json:"ended,omitzero"`
	// Drained, Retired and Gone are when the old version's last request had ended, when it
	// was told to exit, and when it had. Between the first two it is a standby.
	Drained   time.Time `json:"drained,omitzero"`
	Retired   time.Time `json:"retired,omitzero"`
	Gone      time.Time `json:"gone,omitzero"`
	MaxHoldMS float64   `json:"max_hold_ms"`
	// Phases says where the time from Started to Cut went. Only the leader that started the version has them, and only while that runs.
	Phases []phases.Phase `json:"phases,omitempty"`
}

// Route holds a route's counts under this leader, over all versions.
type Route struct {
	Pattern     string `json:"pattern"`
	Requests    uint64 `json:"requests"`
	RemoteCalls uint64 `json:"remote_calls"`
	GatewayHops uint64 `json:"gateway_hops"`
	// Outcomes counts the requests by their Placewell-Outcome.
	Outcomes map[string]uint64 `json:"outcomes"`
	// Statuses counts their responses by class, such as "5xx".
	Statuses map[string]uint64 `json:"statuses"`
	Recent   Recent            `json:"recent"`
	// Removed is set if the serving version lacks the route. It stays listed for 10 minutes after its last request.
	Removed bool `json:"removed,omitempty"`
	// Waiting counts the requests that have had no response for a second or more. The oldest has waited LongestWaitMS.
	Waiting       uint64  `json:"waiting,omitempty"`
	LongestWaitMS float64 `json:"longest_wait_ms,omitempty"`
	// Time is nil until a request has been sampled.
	Time *RouteTime `json:"time,omitempty"`
}

// Recent describes a route's traffic over the last Seconds.
type Recent struct {
	Seconds   float64 `json:"seconds"`
	PerSecond float64 `json:"per_second"`
	// Failed counts the requests that were not done, had a 5xx status, or both.
	Failed uint64 `json:"failed"`
	// P50MS and P99MS are the upper bounds of histogram buckets, 26% apart.
	P50MS float64 `json:"p50_ms"`
	P99MS float64 `json:"p99_ms"`
	// RemoteCalls is the mean for a request.
	RemoteCalls float64           `json:"remote_calls"`
	Outcomes    map[string]uint64 `json:"outcomes"`
	Statuses    map[string]uint64 `json:"statuses"`
}
