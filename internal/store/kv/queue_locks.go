package kv

import (
	"context"
	"slices"
)

// ClearQueues resolves the locks that ended transactions have left in the queues of a space. ReadQueue
// then shows every commit that came before. A server of release.Previous lists no such lock.
func ClearQueues(ctx context.Context, s Store, space string) error {
	for _, probe := range s.Map().Probes() {
		for more := true; more; {
			locks, err := locksOn(ctx, s, Pin(space, probe, ""))
			if err == nil {
				err = Clear(ctx, s, locks)
			}
			if err != nil {
				return err
			}
			more = len(locks) == MaxLocks && slices.ContainsFunc(locks, Lock.hasEnded)
		}
	}
	return nil
}
