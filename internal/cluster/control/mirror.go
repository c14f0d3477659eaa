package control

import (
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// Mirror asks a gateway to try a version that is starting on copies of the requests that another serves.
type Mirror struct {
	Serving Version
	// OneIn says, for each route of Serving, of how many requests one is sampled. With 0, none is sampled or copied.
	OneIn []uint32
	// Gap is the time from the start of one sample's copies to the next. While it is 0, samples are only kept.
	Gap time.Duration `cbor:",omitempty"`
	// Expected lists, for each route, the fields that are meant to change.
	Expected [][]string `cbor:",omitempty"`
}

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
	// Compared counts those whose copies all ran to their end. Slow counts those of them on which the new version was always far slower.
	Compared int `cbor:",omitempty"`
	Slow     int `cbor:",omitempty"`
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
	// Added is set if only the new version has the field.
	Added bool `cbor:",omitempty"`
	// Example is the request ID of a copy that differed.
	Example string `cbor:",omitempty"`
}

// Add adds another tally of the same field.
func (f FieldTally) Add(other FieldTally) FieldTally {
	return FieldTally{f.Differed + other.Differed, f.Samples + other.Samples, f.Noise + other.Noise, f.Added || other.Added, max(f.Example, other.Example)}
}

// The names of the fields that are no part of an answer or a write.
const (
	StatusField  = "status"
	LatencyField = "latency"
	// NoAnswerField stands for all the others if the new version's process crashes or hangs. It cannot be expected.
	NoAnswerField = "no answer"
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

// CoversField reports whether a field is the expected one, or lies within it.
func CoversField(expected, field string) bool {
	rest, ok := strings.CutPrefix(field, expected)
	return ok && (rest == "" || rest[0] == '.' || rest[0] == ':')
}
