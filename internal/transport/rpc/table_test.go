package rpc

import (
	"math/rand/v2"
	"testing"
)

func TestTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var calls table[uint32]
	model := map[uint32]*uint32{}
	for range 20_000 {
		id := random.Uint32N(300)
		if got := calls.get(id); got != model[id] || calls.size != len(model) {
			t.Fatalf("call %d is %v among %d, not %v among %d", id, got, calls.size, model[id], len(model))
		}
		if model[id] == nil {
			model[id] = &id
			calls.add(id, &id)
		} else {
			delete(model, id)
			calls.remove(id)
		}
	}
	for id := range calls.all() {
		calls.remove(*id)
		delete(model, *id)
	}
	if len(model) > 0 || calls.size != 0 {
		t.Errorf("all left out %d calls, and %d remain", len(model), calls.size)
	}
}
