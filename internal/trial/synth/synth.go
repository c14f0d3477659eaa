// Package synth is the body of a workload's methods: work, waits, payloads and
// digests. It imports only the standard library, and reaches other methods and
// shared data through functions that it is given, so the same body runs on any
// framework. The trial copies this package into the program that it writes.
package synth

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

// Request is the argument of every method.
type Request struct {
	Key int64
	ID  string
	// PathHash is the FNV-1a state after the call's path. Path is the text
	// itself, which travels only when runs are audited.
	PathHash uint64
	Path     string
	Payload  []Item
}

// KeyText is the key by which a call to a sharded module is routed.
func (r Request) KeyText() string { return strconv.FormatInt(r.Key, 10) }

// Reply is the result of every method.
type Reply struct {
	Digest  uint64
	Counts  []Count
	Payload []Item
}

// Count is the result of one state operation.
type Count struct {
	Table, Key, Op string
	Count          int64
}

// Build is what all methods of one binary share.
type Build struct {
	Label string
	// Audit, if set, records each run.
	Audit *Audit
	// Sickness, if set, lets a trial make modules sick.
	Sickness *Sickness
}

// Method is one method of a workload.
type Method struct {
	Build *Build
	// Name is "module.method".
	Name string
	// Steps is the work, in steps of xorshift64.
	Steps                       int
	Wait                        time.Duration
	RequestItems, ResponseItems int
	State                       *State
	Calls                       []Call
	// Flaw is set in a bad release, if the requests that it strikes may run the method.
	Flaw *Flaw
	// Miss, unless it is 0, is what a key's first run in the process waits more, as if for a cache.
	Miss   time.Duration
	cached sync.Map

	once sync.Once
	head hash // after "BUILD|module.method|"
}

// State is a method's operation on a counter.
type State struct {
	Table, Op string
	ByID      bool
	Do        func(ctx context.Context, key string) (int64, error)
	// DoWrong, if set, is Do as a release with WrongWrites does it.
	DoWrong func(ctx context.Context, key string) (int64, error)
}

// Call is one entry in a method's list of calls.
type Call struct {
	To *Method
	// Send has the framework run To.Serve, wherever that is.
	Send           func(context.Context, Request) (Reply, error)
	Times, Percent int
	Parallel       bool
}

// StepsPerMicro is the work in one unit of a workload's cpu_us.
const StepsPerMicro = 500

// Enter runs the method as the entry of a request. It has no payloads.
func (m *Method) Enter(ctx context.Context, key int64, id string) (Reply, error) {
	r := Request{Key: key, ID: id, PathHash: uint64(basis.text("0"))}
	if m.Build.Audit != nil {
		r.Path = "0"
	}
	return m.run(ctx, &r)
}

// Serve runs the method for a caller.
func (m *Method) Serve(ctx context.Context, r Request) (Reply, error) {
	if err := verify(r.Payload, m.RequestItems, r.Key); err != nil {
		return Reply{}, err
	}
	reply, err := m.run(ctx, &r)
	if err == nil {
		reply.Payload = fill(m.ResponseItems, r.Key)
	}
	return reply, err
}

// missWork is how many times the usual work a miss does.
const missWork = 4

func (m *Method) cost(key int64) (steps int, wait time.Duration) {
	if m.Miss > 0 {
		if _, hit := m.cached.LoadOrStore(key, nil); !hit {
			return missWork * m.Steps, m.Wait + m.Miss
		}
	}
	return m.Steps, m.Wait
}

func (m *Method) run(ctx context.Context, r *Request) (Reply, error) {
	if a := m.Build.Audit; a != nil {
		if err := a.record(ctx, m.Build.Label, r.ID, r.Path); err != nil {
			return Reply{}, err
		}
	}
	if s := m.Build.Sickness; s != nil {
		s.suffer(m.Name)
	}
	m.Flaw.waste()
	steps, wait := m.cost(r.Key)
	work(steps, r.PathHash)
	if err := Sleep(ctx, wait); err != nil {
		return Reply{}, err
	}
	m.once.Do(func() { m.head = basis.text(m.Build.Label).text("|").text(m.Name).text("|") })
	t := total{digest: m.head.number(r.Key).text("|").text(r.ID).text("|")}
	if s := m.State; s != nil {
		key := r.ID
		if !s.ByID {
			key = r.KeyText()
		}
		do := s.Do
		if s.DoWrong != nil && m.Flaw.strikes(WrongWrites, r.ID) {
			do = s.DoWrong
		}
		n, err := do(ctx, key)
		if err != nil {
			return Reply{}, err
		}
		t.counts = []Count{{s.Table, key, s.Op, n}}
	}
	for j := range m.Calls {
		var err error
		if c := &m.Calls[j]; c.Parallel && c.Times > 1 {
			err = c.atOnce(ctx, r, j, &t)
		} else {
			err = c.inTurn(ctx, r, j, &t)
		}
		if err != nil {
			return Reply{}, err
		}
	}
	return Reply{Digest: uint64(t.digest), Counts: t.counts}, nil
}

// total gathers the replies of a method's calls, in path order.
type total struct {
	digest hash
	called bool
	counts []Count
}

func (t *total) add(reply Reply) {
	if t.called {
		t.digest = t.digest.text(",")
	}
	t.digest, t.called = t.digest.hex(reply.Digest), true
	t.counts = append(t.counts, reply.Counts...)
}

func (c *Call) inTurn(ctx context.Context, parent *Request, j int, t *total) error {
	for i := range c.Times {
		if r, made := c.request(parent, j, i); made {
			reply, err := c.send(ctx, r)
			if err != nil {
				return err
			}
			t.add(reply)
		}
	}
	return nil
}

func (c *Call) atOnce(ctx context.Context, parent *Request, j int, t *total) error {
	results := make([]struct {
		made  bool
		reply Reply
		err   error
	}, c.Times)
	var wg sync.WaitGroup
	for i := range results {
		if r, made := c.request(parent, j, i); made {
			result := &results[i]
			result.made = true
			wg.Go(func() { result.reply, result.err = c.send(ctx, r) })
		}
	}
	wg.Wait()
	for _, result := range results {
		if result.err != nil {
			return result.err
		}
		if result.made {
			t.add(result.reply)
		}
	}
	return nil
}

// request makes the argument of repeat i of entry j, unless that call is skipped.
func (c *Call) request(parent *Request, j, i int) (_ Request, made bool) {
	path := hash(parent.PathHash).text(".").number(int64(j)).text(".").number(int64(i))
	if c.Percent < 100 && int(path.text("|").text(parent.ID)>>32%100) >= c.Percent {
		return Request{}, false
	}
	r := Request{Key: parent.Key + int64(i), ID: parent.ID, PathHash: uint64(path)}
	r.Payload = fill(c.To.RequestItems, r.Key)
	if parent.Path != "" {
		r.Path = parent.Path + "." + strconv.Itoa(j) + "." + strconv.Itoa(i)
	}
	return r, true
}

func (c *Call) send(ctx context.Context, r Request) (Reply, error) {
	reply, err := c.Send(ctx, r)
	if err != nil {
		return Reply{}, err
	}
	return reply, verify(reply.Payload, c.To.ResponseItems, r.Key)
}

// sink keeps the compiler from dropping the work.
var sink atomic.Uint64

func work(steps int, seed uint64) {
	x := seed | 1
	for range steps {
		x ^= x << 13
		x ^= x >> 7
		x ^= x << 17
	}
	if x == 0 { // never, for xorshift, but the compiler cannot know
		sink.Add(1)
	}
}

// Sleep waits for d, or until ctx ends.
func Sleep(ctx context.Context, d time.Duration) error {
	if d <= 0 {
		return nil
	}
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
