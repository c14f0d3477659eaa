package codec_test

import (
	"errors"
	"sync"
	"testing"
)

// An account marshals itself under its own lock. It knows its address, to tell when it has been copied.
type account struct {
	mu      sync.Mutex
	self    *account
	balance string
}

func (a *account) MarshalText() ([]byte, error) {
	if a.self != a {
		return nil, errors.New("this is a copy, whose mutex guards nothing")
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	return []byte(a.balance), nil
}

func (a *account) UnmarshalText(text []byte) error {
	a.self, a.balance = a, string(text)
	return nil
}

func TestATypeWithALockIsMarshalledInPlace(t *testing.T) {
	type branch struct {
		Name string
		Own  account
	}
	type bank struct {
		Pointer *account
		List    []account
		Named   map[string]*account
		Branch  *branch
	}
	list, main := make([]account, 1), &branch{Name: "main"}
	for _, a := range []*account{&list[0], &main.Own} {
		a.self, a.balance = a, "7"
	}
	for _, got := range bothWays(t, bank{&list[0], list, map[string]*account{"a": &list[0]}, main}) {
		for i, a := range []*account{got.Pointer, &got.List[0], got.Named["a"], &got.Branch.Own} {
			if a.balance != "7" || a == &list[0] || a == &main.Own || got.Branch.Name != "main" {
				t.Errorf("account %d is shared, or arrived with %q", i, a.balance)
			}
		}
	}
}
