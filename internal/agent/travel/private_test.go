package travel

import (
	"errors"
	"sync"
	"testing"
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
