package fleet

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/lease"
	"github.com/placewell/placewell/internal/testing/bubble"
)

const length = 10 * time.Second

type fixture struct {
	*testing.T
	*Fleet
}

func inBubble(t *testing.T, expected []string, test func(fixture)) {
	bubble.Test(t, func(t *testing.T) {
		f := fixture{t, New(length, expected, func() {})}
		go f.Fleet.Run(t.Context())
		test(f)
	})
}

func status(name string, id control.Incarnation, silent ...string) *control.Status {
	return &control.Status{Machine: control.Machine{Name: name, Incarnation: id}, Silent: silent}
}

// join connects a node that has orders.
func (f fixture) join(name string) *Link {
	l := f.Connect()
	if err := l.Tell(status(name, 1)); err != nil {
		f.Fatal(err)
	}
	for _, n := range f.Snapshot().Nodes {
		n.Order(control.Orders{})
	}
	return l
}

// after lets time pass, in which the given nodes go on talking, and checks the picture.
func (f fixture) after(d time.Duration, talking []*Link, want string) {
	f.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		for _, l := range talking {
			l.Hear()
		}
	}
	snapshot, got := f.Snapshot(), ""
	for _, n := range snapshot.Nodes {
		if n.Up {
			got += n.Machine.Name
		}
	}
	if snapshot.Partial {
		got += " partial"
	}
	if got != want {
		f.Fatalf("got %q, want %q", got, want)
	}
}

func TestSilence(t *testing.T) {
	inBubble(t, nil, func(f fixture) {
		a, b, c, d := f.join("a"), f.join("b"), f.join("c"), f.join("d")
		f.after(time.Second, nil, "abcd")
		if err := a.Tell(status("a", 1, "b", "c", "unknown")); err != nil {
			f.Fatal(err)
		}
		f.after(1500*time.Millisecond, nil, "abcd") // a busy machine is slow to answer
		f.after(550*time.Millisecond, []*Link{c}, "acd")
		f.after(1250*time.Millisecond, []*Link{a, b, c}, "abc")
		d.Hear()
		c.Close()
		f.after(0, nil, "abd")
	})
}

func TestNewLeaderWaitsForTheFleet(t *testing.T) {
	inBubble(t, []string{"a", "b"}, func(f fixture) {
		f.join("a")
		f.after(0, nil, "a partial")
		f.join("b")
		f.after(0, nil, "ab")
	})
	inBubble(t, []string{"a", "b", "c"}, func(f fixture) {
		f.after(3*length, nil, " partial")
		a := f.join("a")
		f.after(2500*time.Millisecond, []*Link{a}, "a partial")
		b := f.join("b")
		f.after(900*time.Millisecond, []*Link{a, b}, "ab partial")
		f.after(200*time.Millisecond, []*Link{a, b}, "ab")
	})
}

func TestLosingMostMachinesAtOnceIsDoubted(t *testing.T) {
	inBubble(t, nil, func(f fixture) {
		a := []*Link{f.join("a")}
		f.join("b").Close()
		f.after(length, a, "a")
		f.join("b").Close()
		f.join("c").Close()
		f.after(time.Second, a, "a partial")
		f.after(2100*time.Millisecond, a, "a")
	})
}

// claims reports whether a second node gets the name "a".
func (f fixture) claims(address, boot string) bool {
	f.Helper()
	twin := status("a", 2)
	twin.Machine.Address, twin.Machine.Boot = address, boot
	err := f.Connect().Tell(twin)
	if err != nil && !errors.Is(err, outcome.ErrRefused) {
		f.Fatal(err)
	}
	return err == nil
}

func TestANameIsTakenOnlyFromANodeWithNoLease(t *testing.T) {
	inBubble(t, nil, func(f fixture) {
		old, b := f.join("a"), f.join("b")
		leaseEnd := time.Now().Add(lease.Stretch(length))
		f.after(time.Second, nil, "ab")
		// The holder's clock may be slow, so its lease is over only once it has been stretched.
		for ; time.Now().Before(leaseEnd); time.Sleep(tick) {
			if b.Hear(); f.claims("", "") || f.claims("elsewhere", "") {
				f.Fatalf("the name of a node was taken %v before its lease ended", time.Until(leaseEnd))
			}
		}
		f.after(tick, []*Link{b}, "b")
		if !f.claims("elsewhere", "") {
			f.Fatal("the name is kept after the lease")
		}
		if _, err := old.Watch(f.Context(), 0); !errors.Is(err, ErrReplaced) {
			f.Fatal(err)
		}
		old.Close()
		f.after(0, nil, "ab")
	})
}

func TestOnlyARestartedNodeTakesItsNameAtOnce(t *testing.T) {
	first := status("a", 1)
	first.Machine.Boot = "1"
	for _, disconnect := range []func(fixture){
		func(f fixture) { f.Reserve(first.Machine) }, // It was connected to the last leader.
		func(f fixture) {
			l := f.Connect()
			defer l.Close()
			if err := l.Tell(first); err != nil {
				f.Fatal(err)
			}
		},
	} {
		inBubble(t, []string{"a"}, func(f fixture) {
			if disconnect(f); f.claims("elsewhere", "1") || f.claims("", "2") || !f.claims("", "1") {
				f.Fatal("a twin was let in, or a restart kept out")
			}
		})
	}
}

func TestOrdersAreDeltasUnlessAReplyWasLost(t *testing.T) {
	inBubble(t, nil, func(f fixture) {
		l, release := f.join("a"), &control.Release{}
		var got []string
		for stage, last := range []uint64{0, 2, 2} {
			orders := control.Orders{Versions: []control.VersionOrders{{Version: 1, Stage: control.Stage(stage), Release: release}}}
			f.Snapshot().Nodes[0].Order(orders)
			f.Snapshot().Nodes[0].Order(orders)
			var sent control.Orders
			encoded, err := l.Watch(f.Context(), last)
			err = errors.Join(err, cbor.Unmarshal(encoded, &sent))
			got = append(got, fmt.Sprint(sent.Sequence, sent.Versions[0].Release != nil, err))
		}
		if want := "[2 true <nil> 3 false <nil> 4 true <nil>]"; fmt.Sprint(got) != want {
			f.Fatalf("got %v, want %s", got, want)
		}
	})
}
