// Package admin is the operator's side of the manager: the commands that it
// takes and the status that it gives. The JSON forms are what --json prints.
package admin

import "time"

// Status is the state of the cluster, as its leading manager sees it.
type Status struct {
	Leader   string    `json:"leader"`
	Serving  uint64    `json:"serving"`
	Machines []Machine `json:"machines"`
	Shapes   []Shape   `json:"shapes"`
	// Rollouts holds the latest, oldest first.
	Rollouts []Rollout `json:"rollouts"`
	Routes   []Route   `json:"routes"`
	// ModuleStarts counts replicas started by re-placement under this leader.
	ModuleStarts uint64 `json:"module_starts"`
}

// Machine is one node.
type Machine struct {
	Name    string `json:"name"`
	Gateway string `json:"gateway"`
	// State is "up", "silent", "draining" or "expired".
	State string `json:"state"`
	// CPU is the share of its cores in use.
	CPU       float64   `json:"cpu"`
	Processes []Process `json:"processes"`
}

// Process is one process of a user's binary.
type Process struct {
	Version uint64   `json:"version"`
	PID     int      `json:"pid"`
	Modules []string `json:"modules"`
}

// Shape is one group of modules of the serving version.
type Shape struct {
	Modules  []string `json:"modules"`
	Replicas int      `json:"replicas"`
	Memory   int64    `json:"memory_bytes"`
}

// Rollout is the history of one deploy or rollback.
type Rollout struct {
	Version uint64 `json:"version"`
	// State is "queued", "starting", "scheduled", "draining", "done" or "dropped".
	State string `json:"state"`
	// Reason says what it waits for, or why it was dropped.
	Reason    string    `json:"reason,omitempty"`
	Requested time.Time `json:"requested"`
	Cut       time.Time `json:"cut,omitzero"`
	Ended     time.Time `json:"ended,omitzero"`
	MaxHoldMS float64   `json:"max_hold_ms"`
}

// Route holds a route's counts under this leader, over all versions.
type Route struct {
	Pattern     string `json:"pattern"`
	Requests    uint64 `json:"requests"`
	RemoteCalls uint64 `json:"remote_calls"`
	GatewayHops uint64 `json:"gateway_hops"`
}
