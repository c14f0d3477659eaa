package travel

import (
	"errors"
	"reflect"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
)

type cardholder struct {
	mu    sync.Mutex
	name  string
	cards map[int]*cardholder
}

func (c *cardholder) MarshalText() ([]byte, error) { return []byte(c.name), nil }

func (c *cardholder) UnmarshalText(text []byte) error {
	c.name = string(text)
	return nil
}

type declinedError struct{ Holders []*cardholder }

func (*declinedError) Error() string { return "declined" }

// heldUntilTheEnd returns holders whose mutexes stay held during the test.
func heldUntilTheEnd(t *testing.T, count int) (holders []*cardholder) {
	for range count {
		held := &cardholder{cards: map[int]*cardholder{}}
		held.mu.Lock()
		t.Cleanup(held.mu.Unlock)
		holders = append(holders, held)
	}
	return holders
}

func TestCopyingAnErrorDoesNotWaitForItsOwnHold(t *testing.T) {
	setPatience(t, time.Millisecond)
	cyclic := &cardholder{name: "ann", cards: map[int]*cardholder{}}
	cyclic.cards[1] = cyclic
	sent := &declinedError{append([]*cardholder{cyclic}, heldUntilTheEnd(t, 10)...)}
	c := cloner{room: maxField, whole: true}
	c.clone(reflect.ValueOf(sent.Holders))
	got, ok := errors.AsType[*declinedError](Copy(sent))
	if !ok || len(got.Holders) != 11 || got.Holders[0].name != "ann" || c.waited > 11*lockPatience {
		t.Errorf("after %v it arrived as %#v", c.waited, got)
	}
}

// A busy machine can prolong any wait, so one of many must be short enough.
func TestAHeldMutexCostsOnePatience(t *testing.T) {
	sent := &shopError{List: make([]shop, 0)}
	sent.Own.Main.self, sent.Own.Spare[0].self = &sent.Own.Main, &sent.Own.Spare[0]
	sent.mu.Lock()
	defer sent.mu.Unlock()
	must.Eventually(t, "a copy waits no longer than it should", func() bool {
		began := time.Now()
		got, ok := errors.AsType[*shopError](Copy(sent))
		waited := time.Since(began)
		if !ok || got.List == nil || waited < lockPatience {
			t.Fatalf("after %v it arrived as %#v", waited, got)
		}
		return waited < 2*lockPatience
	})
}

func TestEachOfManyBusyMutexesIsWaitedFor(t *testing.T) {
	setPatience(t, time.Hour)
	byValue := make([]cardholder, 5)
	var byPointer []*cardholder
	for i := range byValue {
		byPointer = append(byPointer, &byValue[i])
	}
	for _, list := range []any{byPointer, byValue} {
		for i, busy := range byPointer {
			busy.mu.Lock()
			busy.name = "torn"
			time.AfterFunc(time.Duration(i+1)*5*time.Millisecond, func() {
				busy.name = "whole"
				busy.mu.Unlock()
			})
		}
		c := cloner{room: maxField, whole: true, waited: 2 * lockPatience} // Earlier waits must not shorten these.
		for i, copied := range c.clone(reflect.ValueOf(list)).Seq2() {
			if name := reflect.Indirect(copied).FieldByName("name").String(); name != "whole" {
				t.Fatalf("element %v of a %T arrived as %q", i, list, name)
			}
		}
	}
}

func TestAComparisonGivesUpOnTooManyBusyMutexes(t *testing.T) {
	setPatience(t, time.Millisecond)
	if private(reflect.ValueOf(heldUntilTheEnd(t, 100)), true).IsValid() {
		t.Error("they were all read")
	}
}

// A label marshals itself under its own lock, and has no map.
type label struct {
	mu   sync.Mutex
	text string
}

func (l *label) MarshalText() ([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return []byte(l.text), nil
}

func (l *label) UnmarshalText(text []byte) error {
	l.text = string(text)
	return nil
}

func TestAValueIsReadOnlyOnceItsMutexIsFree(t *testing.T) {
	setPatience(t, time.Millisecond)
	labels := make([]label, 1)
	hold := func() {
		labels[0].mu.Lock()
		labels[0].text = "torn"
		time.AfterFunc(2*patiences*lockPatience, func() {
			labels[0].text = "a"
			labels[0].mu.Unlock()
		})
	}
	hold()
	got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, labels}))
	if copied, _ := got.Value.([]label); len(copied) != 1 || copied[0].text != "a" {
		t.Errorf("a list arrived as %v", got.Value)
	}
	hold()
	got, _ = errors.AsType[*sharingError](Copy(&sharingError{7, &labels[0]}))
	if copied, _ := got.Value.(*label); copied == nil || copied.text != "a" {
		t.Errorf("a pointer arrived as %v", got.Value)
	}
}

// A vault marshals itself under a lock that lies deeper in it. It knows its address, to tell when it has been copied.
type vault struct {
	self  *vault
	inner struct {
		sync.Mutex
		text string
	}
}

func (v *vault) MarshalText() ([]byte, error) {
	if v.self != v {
		return nil, errors.New("this is a copy, whose mutex guards nothing")
	}
	v.inner.Lock()
	defer v.inner.Unlock()
	return []byte(v.inner.text), nil
}

func (v *vault) UnmarshalText(text []byte) error {
	v.inner.text = string(text)
	return nil
}

func TestATypeThatHidesItsLockIsMarshalledInPlace(t *testing.T) {
	vaults := make([]vault, 1)
	vaults[0].self, vaults[0].inner.text = &vaults[0], "a"
	got, _ := errors.AsType[*sharingError](Copy(&sharingError{7, vaults}))
	if copied, _ := got.Value.([]vault); len(copied) != 1 || copied[0].inner.text != "a" {
		t.Errorf("a list arrived as %v", got.Value)
	}
	got, _ = errors.AsType[*sharingError](Copy(&sharingError{7, &vaults[0]}))
	if copied, _ := got.Value.(*vault); copied == nil || copied.inner.text != "a" {
		t.Errorf("a pointer arrived as %v", got.Value)
	}
}
