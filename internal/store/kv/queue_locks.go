package kv

import (
	"context"

	"github.com/placewell/placewell/internal/base/field"
)

// ClearQueues is Clear for the locks in the queues of a space. ReadQueue
// then shows every commit that came before.
//
// A StepLocks on the empty name lists those of the whole shard, after the step's key if it has one. The answer has a Revision if more may follow.
func ClearQueues(ctx context.Context, s Store, space string) error {
	var locks []Lock
	for _, probe := range s.Map().Probes() {
		for step := (Step{Kind: StepLocks}); ; step.Keys = []Key{locks[len(locks)-1].Key} {
			answer, err := s.Step(ctx, Write{Key: Pin(space, probe, "")}, step)
			if err != nil {
				return err
			}
			if locks = append(locks, readLocks(new(field.Read(answer.Value)))...); answer.Revision == 0 {
				break
			}
		}
	}
	return Clear(ctx, s, locks)
}
