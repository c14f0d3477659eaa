package control

import (
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Mirror asks a gateway to try a version that is starting on copies of the requests that another serves.
type Mirror struct {
	Serving Version
	// Routes is indexed by those of Serving. A manager of v0.9.0 gives none, since its builds cannot run this release's copies.
	Routes []MirrorRoute
	// Gap is the time from the start of one sample's copies to the next. While it is 0, samples are only kept.
	Gap time.Duration `cbor:",omitempty"`
	// Cores is how much CPU the gateway's copies of one route may use, whatever that route's own Gap.
	Cores float64 `cbor:",omitempty"`
	// Barred names the modules in which no copy may run, although one of the versions declares them Contained.
	Barred []string `cbor:",omitempty"`
	// Stored describes the new version's records, where they have a map or a field that the old version lacks.
	Stored []StoredForm `cbor:",omitempty"`
}

// MirrorRoute is the part of a Mirror for one route.
type MirrorRoute struct {
	// OneIn says of how many requests one is sampled. With 0, none is sampled or copied.
	OneIn uint32 `cbor:",omitempty"`
	// Gap is a time between its samples at which there is CPU for them, however much each takes.
	Gap time.Duration `cbor:",omitempty"`
	// Expected lists the fields that are meant to change.
	Expected []string `cbor:",omitempty"`
}

// StoredForm describes one schema of a table, or of a task's argument.
type StoredForm struct {
	Table  string
	Number uint64         `cbor:",omitempty"`
	Fields []schema.Field `cbor:",omitempty"`
	// Added has the paths of the fields that the old version does not declare.
	Added []string `cbor:",omitempty"`
}

// CopyTimeout is how long a copy may run before it is said to hang. Only requests that took a few seconds are
// copied, so a minute is ample, and the cut need not wait for a route that allows hours.
func (r Route) CopyTimeout() time.Duration { return min(r.Timeout, time.Minute) }

// Running reports whether copies are to run. It is false if m is nil.
func (m *Mirror) Running() bool { return m != nil && m.Gap > 0 }

// TellMirrored is a node's call to a manager that has ordered a Mirror. It is made whenever the tally has changed.
var TellMirrored = rpc.Op[MirrorTally, None](52)

// A MirrorTally is all that one gateway's copies have shown of a version. It has counts and names of fields, and no values.
type MirrorTally struct {
	Version Version
	// Elapsed is the time since the gateway began to take samples.
	Elapsed time.Duration
	// Routes is indexed by the routes of the version that serves.
	Routes []RouteTally
}

// RouteTally counts the samples of one route.
type RouteTally struct {
	// Requests is how many requests its samples stand for.
	Requests int `cbor:",omitempty"`
	// Waiting counts the samples whose first round has not ended, and Running those of them that have begun. Repeating counts those in a later round.
	Waiting, Running, Repeating int `cbor:",omitempty"`
	// Overdue counts the new version's copies that are still running, long after the old one's would have ended.
	Overdue int `cbor:",omitempty"`
	// Compared counts the samples whose copies all ran to their end. Slow counts those of them on which the new version was always far slower.
	Compared int `cbor:",omitempty"`
	Slow     int `cbor:",omitempty"`
	// Partly counts those of them of which some part could not be compared, by cause.
	Partly map[string]int `cbor:",omitempty"`
	// PassedOver counts the requests that were drawn and could not be samples, by cause.
	PassedOver map[string]int `cbor:",omitempty"`
	// Lost tallies the rounds in which the new version's process went away, and Hung those in which its copy outlasted the route's CopyTimeout.
	// A machine's fault can do either, so only the manager can say what they show.
	Lost, Hung FieldTally
	// OldTime and NewTime are sums over the slow samples.
	OldTime, NewTime time.Duration `cbor:",omitempty"`
	// Faults counts those that were given up because of a fault, and Stopped those that the program's own work stopped, by cause.
	Faults  int            `cbor:",omitempty"`
	Stopped map[string]int `cbor:",omitempty"`
	// Fields has the fields in which the copies of some sample did not all agree.
	Fields map[string]FieldTally `cbor:",omitempty"`
}

// FieldTally compares one field of the answers, writes or tasks. A round runs a sample on the old version, the new one, and the
// old again. A sample in which the new version differs gets further rounds.
type FieldTally struct {
	// Differed counts the rounds in which the new version alone differed, and Samples the samples that had such a round.
	Differed int `cbor:",omitempty"`
	Samples  int `cbor:",omitempty"`
	// Noise counts the rounds in which one of the old version's copies alone did.
	Noise int `cbor:",omitempty"`
	// Varied counts the rounds in which all three differed, so that nothing could be learned.
	Varied int `cbor:",omitempty"`
	// Added is set if only the new version has the field.
	Added bool `cbor:",omitempty"`
	// Example is the request ID of a copy that differed.
	Example string `cbor:",omitempty"`
}

// Add adds another tally of the same field.
func (f FieldTally) Add(other FieldTally) FieldTally {
	return FieldTally{f.Differed + other.Differed, f.Samples + other.Samples, f.Noise + other.Noise, f.Varied + other.Varied, f.Added || other.Added, max(f.Example, other.Example)}
}

// The names of the fields that are no part of an answer or a write.
const (
	StatusField  = "status"
	LatencyField = "latency"
	// AnyField is tallied for a round in which any other is. A JSON object's names may come from the data, and then none repeats.
	AnyField = "*"
)

// IsField reports whether a name may be that of a field, or of the parent of some.
func IsField(name string) bool {
	kind, rest, hasRest := strings.Cut(name, ":")
	if !hasRest {
		return name == StatusField || name == LatencyField || name == "answer"
	}
	return rest != "" && slices.Contains([]string{"answer", "header", "write", "counter", "send", "delay", "cancel"}, kind)
}

// Within comes before the separator at which a field's name leads into a part of that field. A dot without it belongs to
// the name of a table, task or member. Operators are not shown it, and do not type it.
const Within = "\x00"

// FieldName returns a field's name as an operator sees it.
func FieldName(field string) string { return strings.ReplaceAll(field, Within, "") }

// CoversField reports whether a field is the one that an operator has named, or lies within it.
func CoversField(named, field string) bool {
	for field != "" && FieldName(field) != named {
		field = ParentField(field)
	}
	return field != ""
}

// ParentField returns the field that holds another, or "".
func ParentField(field string) string { return field[:max(strings.LastIndex(field, Within), 0)] }
