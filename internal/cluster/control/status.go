package control

import (
	"slices"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/base/release"
	"github.com/placewell/placewell/internal/cluster/notice"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
)

// Machine describes a node.
type Machine struct {
	Name        string
	Incarnation Incarnation
	// Address is where it serves binaries, and Gateway the URL for clients.
	Address string
	Gateway string
	Zone    string
	Labels  []string
	Cores   float64
	// Platform is the GOOS/GOARCH of the binaries that it can run.
	Platform string
	// ModuleMemory is the live heap, in bytes, that one version may hold here.
	ModuleMemory int64
	// Boot identifies the present run of its kernel, or is empty.
	Boot string `cbor:",omitempty"`
	// Home identifies the node's directory.
	Home string `cbor:",omitempty"`
	// Release is the release of Placewell that the node runs.
	Release release.Number
	// KeepKeys is how long its gateway keeps idempotency keys. It is 0 for the default.
	KeepKeys time.Duration `cbor:",omitempty"`
}

// Status is the whole state of a node. It is sent first on each connection to
// the manager, and again whenever it changes.
type Status struct {
	Machine  Machine
	Versions []VersionStatus
	// Oldest is the lowest version in the orders last applied. The node never
	// again starts one below it.
	Oldest Version
	// Orphans is set while the machine has a process, of any version, that an earlier node started. It has no lease.
	Orphans bool `cbor:",omitempty"`
	// Stores is the latest shard map that the node has used, and Floor the version below which it never
	// serves again. They show managers that have gone back in time what they have forgotten.
	Stores *kv.Map `cbor:",omitempty"`
	Floor  Version `cbor:",omitempty"`
	// Silent names machines that have stopped answering this one.
	Silent []string
	// Unreachable says why other machines cannot call this one, if they cannot.
	Unreachable string `cbor:",omitempty"`
	// Leaving is set while the node shuts down, so that work is moved away.
	Leaving bool
	// Slowed is set while requests leave its background work only a little CPU, and Overloaded while they leave none.
	Slowed     bool `cbor:",omitempty"`
	Overloaded bool `cbor:",omitempty"`
	// Background is as of the last change to any other field.
	Background Background `cbor:",omitzero"`
	// Via is the manager through which the node reaches the leader, if it has no direct path.
	Via string `cbor:",omitempty"`
	// Notices holds those of the node and of its processes.
	Notices []notice.Notice `cbor:",omitempty"`
}

// Background is what a node's background work has taken since the node started.
type Background struct {
	// Paused is the time in which the work gave way to requests.
	CPU, Paused time.Duration
}

// Exited returns the version up to which the node has no process of its own, and will never start one.
func (s *Status) Exited() Version {
	oldest := s.Oldest
	for _, v := range s.Versions {
		oldest = min(oldest, v.Version)
	}
	return max(oldest, 1) - 1
}

// Empty reports whether the machine has no process, not even an orphan or one that is closing its modules.
func (s *Status) Empty() bool {
	return !s.Orphans && !slices.ContainsFunc(s.Versions, func(v VersionStatus) bool { return len(v.Processes) > 0 })
}

// VersionStatus is the state of one version on a node. It is listed until the
// last of its processes has exited.
type VersionStatus struct {
	Version   Version
	HasBinary bool
	// Problem says why the binary cannot be fetched or run.
	Problem string
	// Connected is set when the gateway can reach every route's module.
	Connected bool
	// Drained is set when the gateway will never admit to the version again and
	// has no request in flight to it or to an older one. An attempt at a task counts as a request.
	Drained bool
	// Idle is Drained for the version's own processes alone. Inherited is the oldest version that they have adopted, and still have a request of, or 0.
	Idle      bool    `cbor:",omitempty"`
	Inherited Version `cbor:",omitempty"`
	// Quiet is set when the orders ask the version to settle, and every process of it here is Quiet or cannot say.
	Quiet bool `cbor:",omitempty"`
	// Round is that of its orders, to which Quiet is the answer. Stirred is set if one of its processes is.
	Round   uint64 `cbor:",omitempty"`
	Stirred bool   `cbor:",omitempty"`
	// Asleep is set when the version stands by, and every process of it here is Asleep.
	Asleep bool `cbor:",omitempty"`
	// MaxHold is the longest that a request was held for this version's cut.
	MaxHold   time.Duration
	Processes []ProcessStatus
}

// ProcessStatus is the state of one process.
type ProcessStatus struct {
	// The node fills in these five. Incarnation is 0 while nothing runs.
	Slot        string
	Incarnation Incarnation
	Address     string
	PID         int
	Crashes     int
	// LastCrash is the time of the latest of the Crashes, by the node's clock.
	LastCrash time.Time `cbor:",omitzero"`
	// Exits counts the crashes that no signal caused, such as panics. The node fills it in too.
	Exits int `cbor:",omitempty"`
	// LastExit describes the latest of the Exits. The node fills it in too.
	LastExit *Exit `cbor:",omitempty"`
	// FailedStarts counts the crashes in which no process began, as on a noexec mount. The node fills it in too.
	FailedStarts int `cbor:",omitempty"`
	// OutsideKills counts the crashes in which the process was killed neither by the node nor for lack of memory. The node fills it in too.
	OutsideKills int `cbor:",omitempty"`
	// Outgrown is set by the node if it has killed the process because its modules, which were to start Together, held too much. That is no crash.
	Outgrown bool `cbor:",omitempty"`
	// Replacing is set by the node from the order to replace a process until its successor runs.
	Replacing bool `cbor:",omitempty"`

	// Running lists the modules that have started and take calls.
	Running []ModuleStatus
	// Busy lists the modules that hold memory while they start or stop.
	Busy []int
	// Heap is what the Running modules hold in all. It is found only if some are Unmeasured, once all have started.
	Heap int64 `cbor:",omitempty"`
	// Problem says why a module did not start, a check failed or it crashed.
	Problem string
	// Connected is set when the process can reach every module.
	Connected bool
	// Checked is set once the checks that it was asked to run have passed.
	Checked bool
	// Unadoptable says why the process cannot go on as a later version.
	Unadoptable string `cbor:",omitempty"`
	// Attempting is the oldest version for which it runs tasks, or has an attempt to finish. It is 0 if there is none.
	Attempting Version `cbor:",omitempty"`
	// Quiet is set once its background work has ended, and the calls and writes that outlasted their requests. It looks only when asked.
	Quiet bool `cbor:",omitempty"`
	// Round is the one that Quiet answers. Stirred is set unless it has served no call since the round before began.
	Round   uint64 `cbor:",omitempty"`
	Stirred bool   `cbor:",omitempty"`
	// Asleep is set while it stands by, is Quiet, and has closed the modules that cannot resume.
	Asleep bool `cbor:",omitempty"`
	// Awake is the rollback for which a standby has opened all its modules.
	Awake Version `cbor:",omitempty"`
	// Swept names the tables whose sweep it has finished.
	Swept []string
	// Writes and Reads name the tables for which it has the Fitness HasWriter and HasReader.
	Writes []string `cbor:",omitempty"`
	Reads  []string `cbor:",omitempty"`
	// Users has those that it has seen, and that its policy lacks.
	Users []schema.User `cbor:",omitempty"`
	// Silent names machines that have stopped answering this process.
	Silent []string
	// Notices is for the node, which moves them to its own.
	Notices []notice.Notice `cbor:",omitempty"`
	// Sick, if set, asks for the process to be replaced.
	Sick *Sickness `cbor:",omitempty"`
	// Withdrawn asks for the process to be left out of every caller's peers, for as long as it is set.
	Withdrawn bool `cbor:",omitempty"`
	// HasMetrics is set if the program has metrics of its own.
	HasMetrics bool `cbor:",omitempty"`
	// Grown is the bytes that it has come to hold beyond its modules' Memory, if they are many.
	Grown int64 `cbor:",omitempty"`
}

// MaxText bounds a text from the user's program that the managers may have to log.
const MaxText = 2000

// Clip returns text as valid UTF-8 of at most MaxText bytes.
func Clip(text string) string {
	const mark = " [...]"
	if text = strings.ToValidUTF8(text, "?"); len(text) > MaxText {
		return strings.ToValidUTF8(text[:MaxText-len(mark)], "") + mark
	}
	return text
}

// Clip shortens the texts that quote the program's errors.
func (p *ProcessStatus) Clip() {
	p.Problem = Clip(p.Problem)
	for i := range p.Running {
		p.Running[i].Down = Clip(p.Running[i].Down)
	}
}

// Held returns the bytes that the process holds, apart from garbage.
func (p *ProcessStatus) Held() int64 {
	held := p.Grown
	for _, module := range p.Running {
		held += module.Memory
	}
	return held
}

// Exit describes a crash.
type Exit struct {
	// Module is the one whose code the crash report names, or NoModule.
	Module int
	// Cause quotes the process's last words.
	Cause string
}

// ModuleStatus is what a module costs.
type ModuleStatus struct {
	Module int
	// Memory is its live heap in bytes, when it started.
	Memory    int64
	StartTime time.Duration
	// Unmeasured is set in place of Memory if it started beside others, and has yet to be told its size.
	Unmeasured bool `cbor:",omitempty"`
	// Down, if set, says why the module has not opened. A rollback has gone on without it.
	Down string `cbor:",omitempty"`
	// Grown is the part of the process's Grown that was traced to the module.
	Grown int64 `cbor:",omitempty"`
}
