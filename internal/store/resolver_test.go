package store

import (
	"testing"

	"github.com/placewell/placewell/internal/store/kv"
)

func TestOneRoundAtATimeLooksForAStagedCommitsWrites(t *testing.T) {
	r, x := resolver{due: make(chan struct{}, 1)}, kv.Txn{ID: 1}
	ask := func(fate kv.Fate) []kv.Lock {
		r.add([]kv.Lock{{Txn: x, Key: kv.Key{Name: "a"}, Fate: fate}, {Txn: x, Key: kv.Key{Name: "b"}, Fate: fate}})
		return r.take()
	}
	first := ask(kv.Staged)
	if again, decided := ask(kv.Staged), ask(kv.Apply); len(first) != 2 || len(again) != 0 || len(decided) != 2 {
		t.Errorf("the rounds had %v, %v and %v", first, again, decided)
	}
	if r.end(first); len(r.staged) != 0 || len(ask(kv.Staged)) != 2 {
		t.Error("the commit is not looked for again after a round that may have failed")
	}
}
