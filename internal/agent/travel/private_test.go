package travel

import (
	"container/list"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

// A till marshals itself under a lock that lies deeper in it, and then under its owner's, if it has one.
type till struct {
	self  *till
	owner *sync.Mutex
	inner struct {
		sync.Mutex
		text string
	}
}

func (t *till) MarshalText() ([]byte, error) {
	if t.self != t {
		return nil, errors.New("this is a copy, whose mutex guards nothing")
	}
	t.inner.Lock()
	defer t.inner.Unlock()
	if t.owner != nil {
		t.owner.Lock()
		defer t.owner.Unlock()
	}
	return []byte(t.inner.text), nil
}

func (t *till) UnmarshalText(text []byte) error {
	t.self, t.inner.text = t, string(text)
	return nil
}

type shop struct {
	Main  till
	Spare [1]till
}

func (s *shop) whole() bool {
	return s != nil && s.Main.inner.text == "a" && s.Spare[0].inner.text == "a"
}

type shopError struct {
	mu      sync.Mutex
	Own     shop
	Pointer *shop
	List    []shop
}

func (*shopError) Error() string { return "closed" }

func TestATypeThatHidesItsLockIsMarshalledInPlaceWithinAStruct(t *testing.T) {
	sent := &shopError{Pointer: new(shop), List: make([]shop, 1)}
	for _, s := range []*shop{&sent.Own, sent.Pointer, &sent.List[0]} {
		for _, each := range []*till{&s.Main, &s.Spare[0]} {
			each.self, each.owner, each.inner.text = each, &sent.mu, "a"
		}
	}
	got, ok := errors.AsType[*shopError](Copy(sent))
	if !ok || !got.Own.whole() || !got.Pointer.whole() || len(got.List) != 1 || !got.List[0].whole() {
		t.Errorf("it arrived as %#v", got)
	}
}

// A batchReport has no lock, since its holder guards it.
type batchReport struct {
	failed map[string]int
	Done   chan struct{}
}

func (r *batchReport) MarshalText() ([]byte, error) { return json.Marshal(r.failed) }

func (r *batchReport) UnmarshalText(text []byte) error { return json.Unmarshal(text, &r.failed) }

func TestAFieldWithAChannelIsCopiedUnderTheErrorsMutex(t *testing.T) {
	holder := &struct {
		sync.Mutex
		Report batchReport
	}{Report: batchReport{failed: map[string]int{"a": 1}}}
	copied := privateFields(reflect.ValueOf(holder).Elem())[1]
	clear(holder.Report.failed)
	if got := copied.Interface().(batchReport); got.failed["a"] != 1 {
		t.Errorf("the copy shares the map, which is now %v", got.failed)
	}
}

// A twoLocks has a mutex of its own, and another that lies deeper in it.
type twoLocks struct {
	sync.Mutex
	uses struct{ sync.Mutex }
}

func (*twoLocks) MarshalText() ([]byte, error) { return nil, nil }

func (*twoLocks) UnmarshalText([]byte) error { return nil }

func TestASecondMutexThatIsHeldIsNotCopied(t *testing.T) {
	busy := new(twoLocks)
	busy.uses.Lock()
	defer busy.uses.Unlock()
	if copied := private(reflect.ValueOf(busy), false).Interface().(*twoLocks); copied != busy && !copied.uses.TryLock() {
		t.Error("the copy's mutex is held for good, so a method that takes it would hang")
	}
}

// A jobReport has no lock either.
type jobReport struct {
	failed  map[string]int
	workers sync.WaitGroup
}

func (r *jobReport) MarshalText() ([]byte, error) { return json.Marshal(r.failed) }

func (r *jobReport) UnmarshalText(text []byte) error { return json.Unmarshal(text, &r.failed) }

func TestAFieldWithAWaitGroupIsCopiedUnderTheErrorsMutex(t *testing.T) {
	holder := &struct {
		sync.Mutex
		Report *jobReport
	}{Report: &jobReport{failed: map[string]int{"a": 1}}}
	holder.Report.workers.Add(1)
	copied := privateFields(reflect.ValueOf(holder).Elem())[1].Interface().(*jobReport)
	clear(holder.Report.failed)
	if copied.failed["a"] != 1 {
		t.Fatalf("the copy shares the map, which is now %v", copied.failed)
	}
	copied.workers.Wait() // It must not wait for the original's workers, which it would never hear from.
}

// A ledger's methods take a lock that its type does not show.
type ledger struct {
	self    *ledger
	text    string
	changed func()
}

func (l *ledger) MarshalText() ([]byte, error) {
	if l.self != l {
		return nil, errors.New("this is a copy, which was made without the lock")
	}
	return []byte(l.text), nil
}

func (l *ledger) UnmarshalText(text []byte) error {
	l.self, l.text, l.changed = l, string(text), func() {}
	return nil
}

func TestATypeThatShowsNoLockIsMarshalledInPlace(t *testing.T) {
	type book struct{ Ledger ledger }
	books := make([]book, 1)
	must.Pass(t, books[0].Ledger.UnmarshalText([]byte("a")))
	for _, shape := range []any{books, &books[0], &books[0].Ledger, map[int]*book{1: &books[0]}} {
		got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, shape}))
		if reflect.TypeOf(got.Value) != reflect.TypeOf(shape) {
			t.Errorf("a %T arrived as %v", shape, got.Value)
		}
	}
}

// A queue's methods depend on the addresses within it.
type queue struct{ stops list.List }

func (q *queue) MarshalText() (text []byte, _ error) {
	for e := q.stops.Front(); e != nil; e = e.Next() {
		text = fmt.Append(text, e.Value)
	}
	return text, nil
}

func (q *queue) UnmarshalText(text []byte) error {
	q.stops.PushBack(string(text))
	return nil
}

type lockedQueue struct {
	mu    sync.Mutex
	queue queue
}

func (q *lockedQueue) MarshalText() ([]byte, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.queue.MarshalText()
}

func (q *lockedQueue) UnmarshalText(text []byte) error { return q.queue.UnmarshalText(text) }

type queuesError struct {
	sync.Mutex
	Bare     *queue
	Locked   *lockedQueue
	Deferred *deferred
}

func (*queuesError) Error() string { return "queues" }

func TestMethodsNeverRunOnACopyOfTheStructure(t *testing.T) {
	sent := &queuesError{Bare: new(queue), Locked: new(lockedQueue)}
	sent.Bare.stops.PushBack("a")
	sent.Locked.queue.stops.PushBack("b")
	got, ok := errors.AsType[*queuesError](Copy(sent))
	if !ok || got.Bare.stops.Front().Value != "a" || got.Locked.queue.stops.Front().Value != "b" {
		t.Errorf("it arrived as %#v", got)
	}
}

// A deferred shows no lock, although its function may take one.
type deferred struct{ text func() string }

func (l *deferred) MarshalText() ([]byte, error) { return []byte(l.text()), nil }

func (l *deferred) UnmarshalText(text []byte) error {
	l.text = func() string { return string(text) }
	return nil
}

func TestAMethodMayTakeTheErrorsMutexUnseen(t *testing.T) {
	setPatience(t, time.Millisecond)
	sent := new(queuesError)
	sent.Deferred = &deferred{func() string {
		sent.Lock()
		defer sent.Unlock()
		return "a"
	}}
	if got, ok := errors.AsType[*queuesError](Copy(sent)); !ok || got.Deferred.text() != "a" {
		t.Errorf("it arrived as %#v", got)
	}
}
