package table

import (
	"context"
	"crypto/cipher"
	"sync"
	"sync/atomic"

	"github.com/placewell/placewell/internal/agent/timing"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/copied"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/queue"
)

// SessionKey is the context key under which operations find their *Session.
type SessionKey struct{}

// Config is what a Session needs.
type Config struct {
	Store kv.Store
	// Version is the program's, by which the store refuses late writes.
	Version uint64
	// Gate, if set, is asked with the caller's context before each operation, and
	// again before each attempt to write. Its error should be a refusal.
	Gate func(ctx context.Context, write bool) error
	// Begun, if set, is called with the caller's context once for each operation.
	Begun func(ctx context.Context, write bool) Charge
	// Author, if set, is asked with the caller's context as each write begins, before Gate.
	Author func(ctx context.Context) Author
	// Used, if set, is called with the caller's context when the program reads or writes the values of a table that has code of its own.
	Used func(ctx context.Context, table string, writes bool)
	// Serves, if set, reports whether no later version can have been cut to, which the policy may tell only later.
	Serves func() bool
	// Tables, if it is not nil, stands in for the program's tables.
	Tables []Any
	// Copies is nil without a node. Recent then reads from the store.
	Copies *copied.View
	// TaskClock is nil outside a test.
	TaskClock *queue.Clock
}

// A Charge is what an operation is counted in, until it has ended and noted its outcome. Any part may be nil.
type Charge struct {
	// Refusal, if set, is why the operation may not begin.
	Refusal error
	// Waits is then lowered by one.
	Waits   *atomic.Int32
	Timed   *timing.Span
	Writing Writing
	// Origin is told how long the operation has queued, as in rpc.NoteQueued.
	Origin context.Context
}

// Writing is told when a write has ended.
type Writing interface{ EndWrite() }

func (c Charge) end() {
	c.Timed.End()
	if c.Waits != nil {
		c.Waits.Add(-1)
	}
	if c.Writing != nil {
		c.Writing.EndWrite()
	}
}

// An Author is whose a write is, as in kv.Write. The store refuses one that has been replaced.
type Author struct{ Version, Holder uint64 }

// A Session is one process's use of the tables.
type Session struct {
	config   Config
	declared map[*Declaration]bool
	policy   atomic.Pointer[schema.Policy]
	version  atomic.Uint64
	cache    recordCache
	copies   copies
	// reached is a set of reachedState.
	reached sync.Map
	// sharedCipher seals cursors, once the store's secret has been read.
	sharedCipher atomic.Pointer[cipher.AEAD]
	// ctx bounds the writes that are made for several callers.
	ctx    context.Context
	cancel context.CancelFunc

	mu        sync.Mutex
	pipelines map[pipelineKey]*pipeline
}

// NewSession returns a session for the tables that have been declared so far.
func NewSession(config Config) *Session {
	if config.Tables == nil {
		config.Tables = registered()
	}
	s := &Session{config: config, declared: map[*Declaration]bool{}, pipelines: map[pipelineKey]*pipeline{}}
	for _, t := range config.Tables {
		t.declaration().defineIndexes()
		s.declared[t.declaration()] = true
		t.declaration().inUse.Store(true)
	}
	s.openCopies()
	s.SetVersion(config.Version)
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

// SetPolicy replaces the policy, unless p says nothing, as for a version that the managers have
// forgotten. Until it has one, a session writes each table's own schema.
func (s *Session) SetPolicy(p *schema.Policy) {
	if p != nil && p.Uses != nil {
		s.policy.Store(p)
	}
}

// SetVersion replaces the version, when a rollback adopts the process. Its policy must be set first.
func (s *Session) SetVersion(version uint64) { s.version.Store(version) }

// Close ends the combined writes under way, and refuses further operations.
func (s *Session) Close() { s.cancel() }

// use returns how this process reads and writes the records of d.
func (s *Session) use(d *Declaration) schema.Use {
	p := s.policy.Load()
	if p == nil {
		return schema.Use{Own: d.checked} // No manager runs another build.
	}
	use := p.Uses[d.schema.Name]
	if (use.Own != nil || d.trusted != nil) && s.config.Serves != nil && !s.config.Serves() {
		use.Superseded, use.Draining = true, true
		if !use.Restarts {
			use.Own = nil
		}
	}
	return use
}

func (s *Session) admit(ctx context.Context, write bool) error {
	switch {
	case ctx.Err() != nil:
		return outcome.Refused("%w", ctx.Err())
	case s.ctx.Err() != nil:
		return outcome.Refused("the process is stopping")
	case s.config.Gate != nil:
		return s.config.Gate(ctx, write)
	}
	return nil
}

func (s *Session) authorOf(ctx context.Context) Author {
	if s.config.Author == nil {
		return Author{Version: s.version.Load()}
	}
	return s.config.Author(ctx)
}

// get and swap are the store's, and remember what they learn. A record's Value
// is nil just when it is absent, and must not be changed.
func (s *Session) get(ctx context.Context, key kv.Key) (kv.Record, error) {
	record, err := s.config.Store.Get(ctx, key)
	if err != nil {
		return record, err
	}
	return s.learn(key, record), nil
}

func (s *Session) swap(ctx context.Context, by Author, w kv.Write) (kv.Record, bool, error) {
	w.Version, w.Holder = by.Version, by.Holder
	record, won, err := s.config.Store.Swap(ctx, w)
	if err != nil {
		return record, false, err
	}
	if won {
		record.Value = w.Value
	}
	return s.learn(w.Key, record), won, nil
}

func (s *Session) learn(key kv.Key, record kv.Record) kv.Record {
	record.Value = valueOf(record)
	if !record.Guessed() { // its revision does not say how new it is
		s.cache.put(key, record)
	}
	return record
}

// valueOf returns nil just when the record is absent.
func valueOf(record kv.Record) []byte {
	switch {
	case record.Revision == 0:
		return nil
	case record.Value == nil:
		return []byte{}
	}
	return record.Value
}
