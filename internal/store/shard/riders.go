package shard

import (
	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/store/kv"
)

// carry answers a step that has riders, as kv.Carry describes. They wait with the step if that is blocked.
func (b *Batch) carry(r *kv.Request) (whole kv.Answer) {
	first := b.lockAndWrite(r)
	if first.Status == kv.Blocked {
		return first
	}
	report(&whole, 0, first)
	var step kv.Step
	for i := range r.Step.Riders {
		rider, answer := &r.Step.Riders[i], kv.Answer{Status: kv.Blocked}
		if b.serves(rider.Key.Slot()) && b.Room() && (b.Reserved == nil || !b.Reserved(rider.Key)) {
			step = rider.Step(r.Step.Txn)
			answer = b.lockAndWrite(&kv.Request{Write: rider.Write, Step: &step})
		}
		report(&whole, 1+i, answer)
	}
	return whole
}

func (b *Batch) lockAndWrite(r *kv.Request) kv.Answer {
	if r.Step.Kind == kv.StepSwap {
		return b.intend(r)
	}
	return b.takeOrGive(r.Key, r.Step)
}

// report adds the answer to one step to that for them all.
func report(whole *kv.Answer, place int, answer kv.Answer) {
	switch {
	case answer.Status == kv.OK:
		whole.Revision |= 1 << place
	case (answer.Status == kv.Lost || answer.Status == kv.Own) && len(answer.Value) <= kv.MaxRiderBytes:
		whole.Value = field.AppendBytes(whole.Value, answer.Append(nil))
	default:
		whole.Value = field.AppendBytes(whole.Value, "")
	}
}
