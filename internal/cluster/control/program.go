// Package control holds the messages that pass between a user's process, its
// node and the manager. They outlive a build, so they travel as CBOR with field
// names: add fields freely, and raise Protocol when a meaning changes.
//
// Modules, methods and routes are named by their index in the version's
// Program. A message is never changed once it has been handed to other code.
package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/schema"
)

// Protocol is the version of these messages.
const Protocol = 1

// Version numbers a release. It only rises, and 0 means none.
type Version = uint64

// Incarnation tells one run of a process from every other. It is random.
type Incarnation = uint64

// The environment variable RoleEnv tells a user's binary what to do. Without
// it, the binary serves the whole program by itself.
const (
	RoleEnv = "PLACEWELL_ROLE"
	// RoleDescribe makes it write its Program as JSON to ControlFD and exit.
	RoleDescribe = "describe"
	// RoleAgent makes it run as a process of a node.
	RoleAgent = "agent"
)

// ConfigEnv names the file of settings that a binary checks when it describes
// itself, and uses when it serves by itself. If they are wrong, it says why on
// its standard error and exits with status 1.
const ConfigEnv = "PLACEWELL_CONFIG"

// HeapEnv tells a node's process how many bytes a version has lately held on its machine.
const HeapEnv = "PLACEWELL_EXPECTED_HEAP"

// The descriptors that a process inherits from its node.
const (
	ControlFD = 3 // a socket to the node; the process exits when it closes
	PeerFD    = 4 // the TCP listener for other machines
	LocalFD   = 5 // the Unix listener for this machine
	LockFD    = 6 // a lock that shows the next node that the process still runs
	CopiesFD  = 7 // the memory of package copied, for a build that is later than v0.8.0
)

// Program is what a binary declares.
type Program struct {
	Protocol int
	// Release is that of the library with which it was built.
	Release release.Number `cbor:",omitempty" json:",omitempty"`
	Modules []Module
	Methods []Method
	Routes  []Route
	Tables  []schema.Table
	// CallerHeader, if set, names a request header that holds a stable identity of
	// the caller. Idempotency keys are then the caller's own, whatever its credentials.
	CallerHeader string
	// CredentialHeaders names request headers that a retry must repeat, even if
	// gateways would take them to describe only one attempt.
	CredentialHeaders []string
	// AttemptHeaders names request headers that may change between retries, besides
	// those that gateways know of.
	AttemptHeaders []string
	// AttemptCookies names cookies that may change between retries.
	AttemptCookies []string `cbor:",omitempty" json:",omitempty"`
	// Traced asks gateways to say how long each request waited in them.
	Traced bool
	// TellCauses lets clients read why their requests were not done.
	TellCauses bool
	// Resumable lists the modules that stay open in a standby. With none, the program has no standby.
	Resumable []int `cbor:",omitempty" json:",omitempty"`
	// Contained lists the modules whose methods and routes act only through tables, calls and tasks.
	Contained []int `cbor:",omitempty" json:",omitempty"`
	// Settings names the settings that it knows, as MODULE.setting.
	Settings []string `cbor:",omitempty" json:",omitempty"`
	// Code says which module a function belongs to.
	Code Code `cbor:",omitempty" json:",omitempty"`
}

// CheckLibrary returns an error if the program was built with a library that is refused.
func (p *Program) CheckLibrary() error {
	if p.Release >= release.OldestBuild {
		return nil
	}
	return fmt.Errorf("it was built with the library of Placewell %w; build it again with %s", p.Release.Refusal(), release.Current)
}

// Reopens reports whether a standby closes some module, which a rollback must open again.
func (p *Program) Reopens() bool { return len(p.Resumable) < len(p.Modules) }

// ModuleName returns the name of a module, or "" if there is no such.
func (p *Program) ModuleName(module int) string {
	if module < 0 || module >= len(p.Modules) {
		return ""
	}
	return p.Modules[module].Name
}

// KeyModule returns the number of a route's KeyModule, or -1 if it has none.
func (p *Program) KeyModule(route int) int {
	if p.Routes[route].KeyModule == "" {
		return -1
	}
	return slices.IndexFunc(p.Modules, func(m Module) bool { return m.Name == p.Routes[route].KeyModule })
}

// Module holds a module's constraints.
type Module struct {
	Name     string
	Keyed    bool
	Isolated bool
	// MaxReplicas and MaxShare limit the machines that run it; 0 is no limit.
	// A share is rounded down, but always allows 2.
	MaxReplicas int
	MaxShare    float64
	// Label, if set, must be on a machine that runs it.
	Label string
}

// Method is one bound method, such as "inventory.Reserve".
type Method struct {
	Name   string
	Module int
	// Timeout is set if the method is a task's, and bounds each attempt.
	Timeout time.Duration `cbor:",omitempty" json:",omitempty"`
	// Schedule is a hash of the task's schedule and zone, or 0 if it has none.
	Schedule uint64 `cbor:",omitempty" json:",omitempty"`
}

// Route is one http.ServeMux pattern that a module serves.
type Route struct {
	Pattern string
	Module  int
	// KeyParam, if set, names the path wildcard or query parameter whose value
	// picks the owner, in a keyed module, at which the request enters.
	KeyParam string
	// KeyModule, if set, names the module in which KeyParam picks an owner. The request enters there only
	// while every process of that module runs the route's too. Otherwise it enters as if it had no key.
	KeyModule string `cbor:",omitempty"`
	// Timeout bounds a request, streams included.
	Timeout time.Duration
	// Atomic makes each request one transaction.
	Atomic bool `cbor:",omitempty" json:",omitempty"`
	// RequiresKey is for NeedsKey. A member of v0.8.0 drops it, so the route's process checks it too.
	RequiresKey bool `cbor:",omitempty" json:",omitempty"`
	// Priority orders the routes in an overload: -1 is shed first, and 1 last. A member of v0.8.0 drops it, and treats all alike.
	Priority int `cbor:",omitempty" json:",omitempty"`
}

// KeyRequiredText is the answer to a request that needs an idempotency key and has none.
const KeyRequiredText = "this request needs an Idempotency-Key header, and nothing ran"

// NeedsKey reports whether the route runs a request with this method only if it has an idempotency key.
// The methods that HTTP calls safe never need one, so a mounted router's pages and preflights are served.
func (r *Route) NeedsKey(method string) bool {
	return r.RequiresKey && method != "GET" && method != "HEAD" && method != "OPTIONS" && method != "TRACE"
}

// Release is everything that is fixed for a version.
type Release struct {
	Version Version
	// Adopts, if set, is an earlier version of the same binary and settings, whose
	// processes go on as this one's.
	Adopts Version `cbor:",omitempty"`
	// Binary is the executable's SHA-256, in hex.
	Binary  string
	Program Program
	// Config is the text of the program's configuration file.
	Config []byte
}
