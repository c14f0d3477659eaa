package kv

import (
	"context"
	"fmt"

	"github.com/placewell/placewell/internal/base/field"
)

// The limits on the riders of one step.
const (
	MaxRiders     = 16
	MaxRiderBytes = 8 << 10
)

// A Rider is a Swap, Take or Give that travels with another of the same transaction and Writer.
// An operation costs its client and its shard more than the rows that it changes do.
type Rider struct {
	Kind   StepKind
	Number uint64
	Write
}

// Rides reports whether a step of kind k can be a Rider, and can have some.
func (k StepKind) Rides() bool { return k == StepSwap || k == StepTake || k == StepGive }

// Step returns r as a step of t.
func (r *Rider) Step(t Txn) Step { return Step{Kind: r.Kind, Txn: t, Number: r.Number} }

// A Locator is a Store with several shards.
type Locator interface {
	// LikelyOwner returns the shard that owns a slot, by the map that it has.
	LikelyOwner(slot int) uint8
}

// LikelyOwner implements Locator.
func (c *Client) LikelyOwner(slot int) uint8 {
	if owner := c.routes.Load().owner; owner != nil {
		return owner[slot]
	}
	return 0
}

// LikelyOwner is that of a Locator, and 0 for any other store.
func LikelyOwner(s Store, slot int) uint8 {
	if locator, ok := s.(Locator); ok {
		return locator.LikelyOwner(slot)
	}
	return 0
}

// Carry takes a step that has riders. It returns an answer for the step, and then one for each rider. One that is OK has no
// revision. One that is Blocked says only that nothing was done, and that the step must be taken by itself.
//
// The shard's own answer has a bit in its Revision for each step that it has applied, so a receipt or a
// remembered verdict tells that too. Its Value, if that arrives, has the answers to the others.
func Carry(ctx context.Context, s Store, w Write, step Step) ([]Answer, error) {
	whole, err := s.Step(ctx, w, step)
	if err != nil {
		return nil, err
	}
	answers, in := make([]Answer, 1+len(step.Riders)), field.Read(whole.Value)
	for i := range answers {
		if whole.Revision&(1<<i) == 0 && answers[i].Parse(in.Bytes()) != nil {
			answers[i] = Answer{Status: Blocked}
		}
	}
	return answers, nil
}

func (s *Step) validateRiders() error {
	var step Step
	for i := range s.Riders {
		r := &s.Riders[i]
		if rides := s.Defers() || s.Kind.Rides() && r.Kind.Rides(); !rides || i == MaxRiders || len(r.Value) > MaxRiderBytes {
			return fmt.Errorf("%w: only a write can have riders, which are at most %d small writes", ErrInvalid, MaxRiders)
		}
		step = r.Step(s.Txn)
		if s.Kind == StepApply {
			step.Txn.ID |= 1 // It may have no transaction.
		}
		if err := step.validate(&r.Write); err != nil {
			return err
		}
	}
	return nil
}

// AppendRiders appends the encoding of at most MaxRiders riders.
func AppendRiders(buf []byte, riders []Rider) []byte {
	buf = field.AppendUints(buf, uint64(len(riders)))
	for i := range riders {
		r := &riders[i]
		buf = field.AppendUints(r.Key.Append(buf), uint64(r.Kind), r.Number, r.If, field.Flags(r.Always, r.Delete))
		buf = field.AppendBytes(buf, r.Value)
	}
	return buf
}

// ReadRiders reverses AppendRiders. The values refer to the input.
func ReadRiders(in *field.Reader) (riders []Rider) {
	if count := in.Int(MaxRiders); count > 0 {
		riders = make([]Rider, count)
	}
	for i := range riders {
		r := &riders[i]
		r.Key, r.Kind, r.Number, r.If = ReadKey(in), StepKind(in.Int(int(StepResolve))), in.Uint(), in.Uint()
		in.Flags(&r.Always, &r.Delete)
		r.Value = in.Bytes()
	}
	return riders
}
