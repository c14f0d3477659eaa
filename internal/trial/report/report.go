// Package report turns a run's evidence and timeline into figures and a verdict.
package report

import (
	"encoding/json"
	"math"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
)

// Figure is a measurement. In JSON it is null if it is infinite or unknown.
type Figure float64

var unknown = Figure(math.NaN())

// MarshalJSON rounds to three decimals.
func (f Figure) MarshalJSON() ([]byte, error) {
	if v := float64(f); !math.IsNaN(v) && !math.IsInf(v, 0) {
		return json.Marshal(math.Round(v*1000) / 1000)
	}
	return []byte("null"), nil
}

// Report is a run's result. docs/trial.md describes each field.
type Report struct {
	Workload   string `json:"workload"`
	Machines   int    `json:"machines"`
	Rate       Figure `json:"rate"`
	Seed       uint64 `json:"seed"`
	Requests   int64  `json:"requests"`
	NotDone    int64  `json:"not_done"`
	Violations int    `json:"violations"`
	// Broken holds the violations by check.
	Broken check.Violations `json:"broken"`
	// Behind, if set, says why the run does not count.
	Behind string `json:"generator_behind,omitempty"`
	// Beyond, if set, says why service was not required to come back.
	Beyond string `json:"beyond_recovery,omitempty"`

	Routes        map[string]Route  `json:"routes"`
	RemoteCalls   Figure            `json:"remote_calls"`
	CPUPerRequest Figure            `json:"cpu_us_per_request"`
	CPUByRole     map[string]Figure `json:"cpu_us_per_request_by_role"`
	Rollouts      []Rollout         `json:"rollouts"`
	Faults        []Fault           `json:"faults"`
	// NoFault holds the causes of the requests not done with no fault near.
	NoFault      []Cause         `json:"causes_without_a_fault"`
	ModuleStarts []uint64        `json:"module_starts"`
	Groups       []history.Group `json:"groups"`

	Attempts     map[string]int64 `json:"attempts"`
	Probes       int64            `json:"probes"`
	Records      int              `json:"records"`
	RecordsRead  int              `json:"records_read_back"`
	AuditedRuns  int64            `json:"audited_runs"`
	LagP99       Figure           `json:"generator_lag_p99_ms"`
	ClockErrorMS Figure           `json:"clock_error_ms"`
	Seconds      []Second         `json:"seconds"`
	// Hosts is set for a run on separate hosts.
	Hosts *Hosts `json:"hosts,omitempty"`

	routeNames []string
}

// Route holds one route's figures.
type Route struct {
	Requests    int64  `json:"requests"`
	NotDone     int64  `json:"not_done"`
	P50         Figure `json:"p50_ms"`
	P99         Figure `json:"p99_ms"`
	P999        Figure `json:"p999_ms"`
	RemoteCalls Figure `json:"remote_calls"`
	GatewayHops Figure `json:"gateway_hops"`
}

// Rollout holds the figures of one command. Latencies are the first route's.
type Rollout struct {
	Do             string `json:"do"`
	Build          string `json:"build,omitempty"`
	Schema         string `json:"schema"`
	Version        uint64 `json:"version"`
	Error          string `json:"error,omitempty"`
	At             Figure `json:"at_s"`
	ToCut          Figure `json:"to_cut_s"`
	ToExit         Figure `json:"to_exit_s"`
	MaxHold        Figure `json:"max_hold_ms"`
	NotDone        int64  `json:"not_done"`
	P99            Figure `json:"p99_ms"`
	WorstSecondP99 Figure `json:"worst_second_p99_ms"`
	BeforeP99      Figure `json:"before_p99_ms"`
	// BadFor is the time from its cut to that of the runtime's own rollback, if there was one.
	BadFor Figure `json:"bad_for_s,omitempty"`
	// Phases count from the version's start, which came ToStart after the command.
	ToStart Figure          `json:"to_start_s,omitempty"`
	Phases  []history.Phase `json:"phases,omitempty"`
}

// Fault holds what happened from a fault until the next, or until it can no longer be blamed.
type Fault struct {
	Do      string   `json:"do"`
	Target  string   `json:"target"`
	Members []string `json:"members"`
	At      Figure   `json:"at_s"`
	Healed  Figure   `json:"healed_s"`
	NotDone int64    `json:"not_done"`
	// Touched counts those of them that reached a struck machine, or named one as their cause.
	Touched         int64   `json:"touched"`
	Untouched       int64   `json:"untouched"`
	TouchedCauses   []Cause `json:"touched_causes"`
	UntouchedCauses []Cause `json:"untouched_causes"`
	// LastNotDone is how long after the fault the last of those was due.
	LastNotDone    Figure `json:"last_not_done_s"`
	WorstSecondP99 Figure `json:"worst_second_p99_ms"`
	// SteadyP99 is that of the 20 s before the run's first command or fault.
	SteadyP99 Figure `json:"steady_p99_ms"`
	// During is from 1 s after it struck until it healed, and Waking the 5 s after that.
	During Tail `json:"during"`
	Waking Tail `json:"waking"`
	// Zone is set if it struck one zone.
	Zone *ZoneLoss `json:"zone,omitempty"`
}

// Tail is the first route's latency for the requests that were due in some part of a fault.
type Tail struct {
	// Requests, P99 and Ratio leave out the requests that a gateway took while its machine was struck.
	Requests int64  `json:"requests"`
	P99      Figure `json:"p99_ms"`
	// Ratio is P99 over the steady figure.
	Ratio Figure `json:"ratio"`
	// AllP99 leaves out nothing.
	AllP99 Figure `json:"all_p99_ms"`
}

// Second is one second of the run. Latencies are the first route's.
type Second struct {
	Requests int64  `json:"requests"`
	NotDone  int64  `json:"not_done"`
	P50      Figure `json:"p50_ms"`
	P99      Figure `json:"p99_ms"`
	// Versions counts the responses by the version that ran them.
	Versions map[int]int64 `json:"versions"`
	MeanCPU  Figure        `json:"machine_cpu_mean"`
	MaxCPU   Figure        `json:"machine_cpu_max"`
}

func seconds(d time.Duration) Figure {
	if d >= history.Never {
		return unknown
	}
	return Figure(d.Seconds())
}
