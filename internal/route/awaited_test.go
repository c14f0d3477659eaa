package route

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/manager/planner/move"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestOnlyAReplicaThatIsOnItsWayIsAwaited(t *testing.T) {
	// A step gives the machine of module 1, and whether the plan still has it there.
	type step struct {
		Machine
		planned, awaited bool
	}
	process := func(p control.ProcessStatus) []control.ProcessStatus {
		p.Slot, p.Incarnation = "main", 9
		return []control.ProcessStatus{p}
	}
	runs := process(control.ProcessStatus{Running: []control.ModuleStatus{{Module: 1}}})
	busy, broken := process(control.ProcessStatus{Busy: []int{1}}), process(control.ProcessStatus{Problem: "boom"})
	serves := step{Machine{Processes: runs}, true, false}
	opens := step{Machine{Processes: busy}, true, true}
	for name, steps := range map[string][]step{
		"it moves":          {serves, {Machine{Processes: runs}, false, true}, {Machine{Processes: busy}, false, true}, opens, serves},
		"its node restarts": {serves, {Machine{Processes: runs, Leaving: true}, true, true}, {Machine{}, false, true}, opens, serves},
		"its machine dies":  {serves, {Machine{Processes: runs, Down: true}, true, false}, {Machine{Processes: runs, Down: true}, false, false}},
		"it dies in open":   {opens, {Machine{Processes: busy, Down: true}, true, false}},
		"it fails to open":  {opens, {Machine{Processes: broken}, true, false}, {Machine{Processes: busy}, true, false}, serves, opens},
	} {
		d := NewDirectory(testProgram, new(Balancer))
		for i, s := range steps {
			plan, machines := fleetOf(1, 1, 1)
			s.Name = machines[1].Name
			if machines[1] = s.Machine; !s.planned {
				delete(plan.Slots, s.Name)
			}
			d.Update(plan, control.Alone, machines)
			if got := d.Peers(machines[0].Name).Awaited; slices.Equal(got, []int{1}) != s.awaited || len(got) > 1 {
				t.Errorf("%s: at step %d, %v are awaited", name, i, got)
			}
			stops := s.awaited && s.Processes != nil && (!s.planned || s.Leaving)
			if got := d.Peers(machines[0].Name).Stopping; (len(got) == 1) != stops {
				t.Errorf("%s: at step %d, %v are stopping", name, i, got)
			}
		}
	}
}

func TestAModuleIsNotAwaitedForEver(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := NewDirectory(testProgram, new(Balancer))
		plan, machines := fleetOf(1, 1, 1)
		machines[1].Processes = nil
		for _, want := range [][]int{{1}, nil} {
			d.Update(plan, control.Alone, machines)
			if got := d.Peers(machines[0].Name).Awaited; !slices.Equal(got, want) {
				t.Errorf("%v are awaited, want %v", got, want)
			}
			time.Sleep(longestAbsence)
		}
	})
}

func TestPeersAreEarlyWhileAStartingVersionLacksAModule(t *testing.T) {
	d := NewDirectory(testProgram, new(Balancer))
	plan, machines := fleetOf(1, 1, 1)
	for ready, want := range map[int]bool{2: true, 3: false} {
		d.Update(plan, control.Starting, machines[:ready])
		if got := d.Peers(machines[0].Name); got.Early != want || got.Awaited != nil {
			t.Errorf("with %d modules ready, the peers are %+v", ready, got)
		}
	}
}

func TestACallWaitsUntilItsDeadlineOnlyForWhatIsOnItsWay(t *testing.T) {
	const deadline = time.Minute
	fromOpen := Target{Route: control.NoRoute, Module: 1}
	for name, c := range map[string]struct {
		peers  *control.Peers
		target Target
		waits  bool
	}{
		"its module is awaited":            {&control.Peers{Awaited: []int{1}}, toBack, true},
		"another module is":                {&control.Peers{Awaited: []int{2}}, toBack, false},
		"its machine is behind at the cut": {&control.Peers{Early: true}, toBack, true},
		"its machine has no peers yet":     {nil, toBack, true},
		"it is made before the cut":        {&control.Peers{Early: true}, fromOpen, false},
		"it is no request's":               {&control.Peers{Awaited: []int{1}}, fromOpen, false},
		"its module may be waiting for it": {&control.Peers{Awaited: []int{1}, Stopping: []int{1}}, toBack, false},
		"it is a task's":                   {&control.Peers{Awaited: []int{1}}, Target{Route: control.NoRoute, Module: 1, ForTask: true}, true},
		"it is independent of the module":  {&control.Peers{Awaited: []int{1}, Stopping: []int{1}}, Target{Module: 1, Independent: true}, true},
		"it is a new request":              {&control.Peers{Awaited: []int{1}, Stopping: []int{1}}, Target{Method: control.Handler, Module: 1}, true},
	} {
		bubble.Test(t, func(t *testing.T) {
			r := New(Config{Version: 1, Program: testProgram})
			defer r.Close()
			if c.peers != nil {
				c.peers.ByShape = make([][]control.Peer, len(testRoutes.Shapes))
				r.Update(testRoutes, c.peers)
			}
			ctx, cancel := context.WithTimeout(t.Context(), deadline)
			defer cancel()
			began, awaited := time.Now(), time.Duration(0)
			c.target.Awaited = &awaited
			err := r.Do(ctx, c.target, func(rpc.Coalescing, bool) error { return nil })
			if waited := time.Since(began); !errors.Is(err, outcome.ErrRefused) || (waited == deadline) != c.waits || (awaited == waited) != c.waits {
				t.Errorf("%s: after %v, of which %v were no queue: %v", name, waited, awaited, err)
			}
		})
	}
}

func TestACallThatWaitsReachesTheNextReplica(t *testing.T) {
	t.Parallel()
	next, _ := replica(t, 1, "next", nil)
	r := routerFor(t, testRoutes, nil, nil, nil)
	r.Update(testRoutes, &control.Peers{ByShape: make([][]control.Peer, 3), Awaited: []int{1}})
	ended := make(chan error)
	go func() {
		_, err := call(t.Context(), r, toBack)
		ended <- err
	}()
	// Two calls in turn that are not awaited take twice the usual wait.
	for range 2 {
		if _, err := call(t.Context(), r, Target{Module: 2}); !errors.Is(err, outcome.ErrRefused) {
			t.Errorf("a module that is not awaited gave %v", err)
		}
	}
	r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, {next}, nil}})
	if err := <-ended; err != nil {
		t.Error(err)
	}
}

func TestACallWhoseWaitIsEndingHearsThatItsModuleIsAwaited(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New(Config{Version: 1, Program: testProgram})
		defer r.Close()
		none := make([][]control.Peer, len(testRoutes.Shapes))
		r.Update(testRoutes, &control.Peers{ByShape: none})
		time.AfterFunc(peerWaitTimeout+time.Nanosecond, func() { r.Update(testRoutes, &control.Peers{ByShape: none, Awaited: []int{1}}) })
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := r.Do(ctx, toBack, func(rpc.Coalescing, bool) error { return nil }); ctx.Err() == nil {
			t.Errorf("it did not wait: %v", err)
		}
	})
}

// workDuring returns how much of the time of a handler that calls the module back is not taken for a queue.
func workDuring(t *testing.T, r *Router, calling func()) time.Duration {
	server := &rpc.Server{Credential: credential, Version: 1, Incarnation: serial.Add(1)}
	server.Handle(Service, []pki.Role{pki.Process}, func(context.Context, rpc.Peer) rpc.Handler {
		return func(ctx context.Context, _ uint16, _, _ []byte) ([]byte, error) {
			calling()
			_, _ = call(ctx, r, toBack)
			return nil, nil
		}
	})
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	target := rpc.Target{Role: pki.Process, Service: Service, Version: 1, Incarnation: server.Incarnation}
	conn := must.Have(r.config.Dialer.Dial(t.Context(), listener.Addr().String(), target))(t)
	defer conn.Close()

	began := time.Now()
	stream := must.Have(conn.Open(t.Context(), 1, nil))(t)
	must.Have(stream.Result())(t)
	queued := stream.Queued()
	return time.Since(began) - queued
}

// A gateway would take that wait for overload, and refuse even requests that can do without the module.
func TestWaitingInVainForAReplicaIsNoQueue(t *testing.T) {
	t.Parallel()
	if work := workDuring(t, routerFor(t, testRoutes, nil, nil, nil), func() {}); work < peerWaitTimeout {
		t.Errorf("only %v of the wait was no queue", work)
	}
}

func TestWaitingForAReplicaToStopIsNoQueue(t *testing.T) {
	t.Parallel()
	const stopping = 2 * time.Second
	next, _ := replica(t, 1, "next", nil)
	r := routerFor(t, testRoutes, nil, []control.Peer{next}, nil)
	awaitLinks(t, r)
	r.Update(testRoutes, &control.Peers{ByShape: make([][]control.Peer, 3), Awaited: []int{1}, Stopping: []int{1}})
	work := workDuring(t, r, func() {
		time.AfterFunc(stopping, func() { r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, {next}, nil}}) })
	})
	if work < stopping/2 {
		t.Errorf("only %v of the wait was no queue", work)
	}
}

func TestAStoppingReplicaHasTheUsualWaitOnceItIsToldToStop(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := New(Config{Version: 1, Program: testProgram})
		defer r.Close()
		r.Update(testRoutes, &control.Peers{ByShape: make([][]control.Peer, 3), Awaited: []int{1}, Stopping: []int{1}})
		began := time.Now()
		_ = r.Do(t.Context(), toBack, func(rpc.Coalescing, bool) error { return nil })
		if waited := time.Since(began); waited < move.Linger+peerWaitTimeout {
			t.Errorf("the call waited for %v", waited)
		}
	})
}

// A replica that has just been listed has yet to be dialled.
func TestTheWaitBeginsAgainWithANewReplica(t *testing.T) {
	t.Parallel()
	first, _ := replica(t, 1, "first", nil)
	next, _ := replica(t, 1, "next", nil)
	r := routerFor(t, testRoutes, nil, []control.Peer{first}, nil)
	awaitLinks(t, r)
	began, listed := time.Now(), time.Time{}
	_ = r.Do(t.Context(), toBack, func(rpc.Coalescing, bool) error {
		if listed.IsZero() && time.Since(began) > peerWaitTimeout/3 {
			listed = time.Now()
			r.Update(testRoutes, &control.Peers{ByShape: [][]control.Peer{nil, {next}, nil}})
		}
		return outcome.Refused("not yet")
	})
	if waited := time.Since(listed); waited < peerWaitTimeout {
		t.Errorf("the call gave up %v after the replica was listed", waited)
	}
}
