package history

import (
	"math"
	"net/netip"
	"slices"
	"time"
)

// Never is the end of something that does not end.
const Never = time.Duration(math.MaxInt64 / 2)

// Timeline is everything that was done to the cluster, and what it said of itself.
type Timeline struct {
	// Origin is the start of the first phase.
	Origin time.Time
	// End is the end of the last.
	End time.Duration
	// FirstVersion runs the first build.
	FirstVersion uint64
	// FirstIsEarlier says that the previous release's trial made that build, whose answers have no price.
	FirstIsEarlier bool
	Machines       []Machine
	Rollouts       []Rollout
	Faults         []Fault
	CutOffs        []CutOff
	Samples        []Sample
	// Groups are the serving version's when the traffic ended.
	Groups []Group
	// CPU is what each kind of member used during the traffic, if it is known.
	CPU map[string]time.Duration
	// Beyond, if set, says why the faults left a cluster that cannot serve.
	Beyond string
	// Strict narrows the failures that a fault excuses.
	Strict bool
	// Crashes lists the members that exited by themselves.
	Crashes []string
	// Unrecovered lists what still failed long after the faults had healed.
	Unrecovered []string
}

// Machine holds the names by which a request's attempts may mention a machine.
type Machine struct {
	Name, Gateway string
	// IPs are those at which other members reach it.
	IPs []string
	// Ports, unless they are 0, are the first and the last that are its own, on a host that it shares.
	Ports [2]uint16
}

// Is reports whether a name, a gateway's URL, an IP address or an IP:PORT is the machine's.
func (m Machine) Is(place string) bool {
	if at, err := netip.ParseAddrPort(place); err == nil {
		return slices.Contains(m.IPs, at.Addr().String()) && (m.Ports[1] == 0 || m.Ports[0] <= at.Port() && at.Port() <= m.Ports[1])
	}
	return place == m.Name || place == m.Gateway || slices.Contains(m.IPs, place)
}

// AutoRollback is the Do of a Rollout that the runtime began by itself, to undo the one before it.
const AutoRollback = "auto_rollback"

// Rollout is one command to deploy or go back.
type Rollout struct {
	Do, Schema string
	// How is what is wrong with a bad release.
	How string `json:",omitempty"`
	// Build is the label deployed. It is empty for a rollback.
	Build string
	// Version is 0 if the cluster never took the command.
	Version uint64
	// Cut and Exit are 0 if they did not happen. If the old version was kept as a
	// standby, Exit is the end of its drain, and it exited from Retired until Gone.
	Given, Cut, Exit, Returned time.Duration
	Retired, Gone              time.Duration
	// Err is what the command said if it failed.
	Err       string
	MaxHoldMS float64
	// Undone is the cut of the runtime's own rollback of it, if there was one.
	Undone time.Duration
	// Phases is the leader's account of the version's start, and counts from Started.
	Phases  []Phase
	Started time.Duration
}

// Phase says when half, 90% and all of the machines had finished one phase of a version's start.
type Phase struct {
	Name     string  `json:"name"`
	Machines int     `json:"machines"`
	Half     float64 `json:"half_s"`
	Most     float64 `json:"p90_s"`
	All      float64 `json:"all_s"`
	// Typical is the mean of the first 90%.
	Typical     PhaseTime `json:"typical"`
	Last        PhaseTime `json:"last"`
	LastMachine string    `json:"last_machine"`
}

// PhaseTime divides a machine's seconds in one phase. It is paused while it gives way to requests.
type PhaseTime struct {
	Working float64 `json:"working_s"`
	Paused  float64 `json:"paused_s"`
	Waiting float64 `json:"waiting_s"`
}

// Fault is one event that struck members.
type Fault struct {
	Do, Target string
	Members    []string
	// End is when it healed. For a loss that the cluster must route around for
	// good, it is the Start; for one that goes on failing clients, Never.
	Start, End time.Duration
	// Tolerated is set if it left a working majority of the managers or of a
	// shard, and struck nothing else, so that no client need notice.
	Tolerated bool
	// OneZone is set if it struck every member of one zone, which the others must soon make up for.
	OneZone bool
	// Machines are those that it struck, or on which it struck a module.
	Machines []Machine
	// Confined is set if it struck whole machines and nothing else, so that it
	// should fail only the requests that touch them.
	Confined bool
	// Routes, if there are any, are the only ones whose requests it should fail.
	Routes []string
}

// CutOff is a time in which a machine could not renew its lease.
type CutOff struct {
	Gateway string
	// PID is the machine's node, if the machine is on this host.
	PID        int
	Start, End time.Duration
}

// Sample is the leading manager's counters at one time.
type Sample struct {
	At           time.Duration
	Leader       string
	ModuleStarts uint64
	Routes       map[string]RouteCounts
	// MeanCPU and MaxCPU are the machines' shares of their cores in use.
	MeanCPU, MaxCPU float64
}

// RouteCounts only rise under one leader.
type RouteCounts struct {
	Requests    uint64 `json:"requests"`
	RemoteCalls uint64 `json:"remote_calls"`
	GatewayHops uint64 `json:"gateway_hops"`
}

// Group is a set of modules that share a process.
type Group struct {
	Modules     []string `json:"modules"`
	Replicas    int      `json:"replicas"`
	MemoryBytes int64    `json:"memory_bytes"`
}
