package sim

import (
	"context"

	"github.com/placewell/placewell/internal/store/kv"
)

// A pillion has the step of a transaction's next action ride with that of its current one.
type pillion struct {
	kv.Store
	next []kv.Rider
	// early is the answer to the next step, if that has ridden.
	early []kv.Answer
}

func (p *pillion) Step(ctx context.Context, w kv.Write, step kv.Step) (kv.Answer, error) {
	early := p.early
	p.early = nil
	if len(early) > 0 && early[0].Status != kv.Blocked {
		return early[0], nil
	}
	if len(p.next) == 0 || !step.Kind.Rides() || p.next[0].Key == w.Key {
		return p.Store.Step(ctx, w, step)
	}
	carrying := step
	carrying.Riders = p.next
	answers, err := kv.Carry(ctx, p.Store, w, carrying)
	if err != nil {
		return kv.Answer{}, err
	}
	p.early = answers[1:]
	if answers[0].Status == kv.Blocked {
		return p.Store.Step(ctx, w, step)
	}
	return answers[0], nil
}

// riderOf returns the step of the first of some actions, if it can ride.
func (h *txnHistory) riderOf(actions []action) []kv.Rider {
	if len(actions) == 0 {
		return nil
	}
	a := actions[0]
	switch counter := (kv.Write{Key: h.key(a.cell)}); a.verb {
	case "put", "insert":
		return []kv.Rider{{Kind: kv.StepSwap, Write: h.write(a)}}
	case "take":
		return []kv.Rider{{Kind: kv.StepTake, Number: uint64(a.number), Write: counter}}
	case "give":
		return []kv.Rider{{Kind: kv.StepGive, Number: uint64(a.number), Write: counter}}
	}
	return nil
}
