package queue

import (
	"context"
	"time"

	"github.com/placewell/placewell/internal/store/kv"
)

// stampsLast is how long a Surveyor uses one read of the stamps.
const stampsLast = time.Second

// A Surveyor counts the tasks of many kinds again and again. It reads nothing for a kind that
// had none, until that kind's stamp changes at some shard. The zero value is ready.
type Surveyor struct {
	read   time.Time
	stamps []kv.QueueStamps
	// empty has the stamp from before the last survey of each kind that had no task.
	empty map[string]string
}

// Survey is the function Survey, and may miss the tasks of the last second.
func (s *Surveyor) Survey(ctx context.Context, store kv.Store, kind string, today time.Time) (Backlog, error) {
	if today.Sub(s.read) > stampsLast {
		var all []kv.QueueStamps
		for _, probe := range store.Map().Probes() {
			stamps, err := kv.ReadQueueStamps(ctx, store, probe)
			if err != nil {
				return Backlog{}, err
			}
			all = append(all, stamps)
		}
		s.read, s.stamps = today, all
	}
	stamp, none := s.stampOf(kind), Backlog{Kind: kind}
	if stamp != "" && s.empty[kind] == stamp {
		return none, nil
	}
	b, err := Survey(ctx, store, kind, today)
	if s.empty == nil {
		s.empty = map[string]string{}
	}
	if delete(s.empty, kind); err == nil && b == none {
		s.empty[kind] = stamp
	}
	return b, err
}

// stampOf returns "" unless every shard keeps stamps.
func (s *Surveyor) stampOf(kind string) (whole string) {
	for _, stamps := range s.stamps {
		stamp := stamps.Of(SpacePrefix + kind)
		if stamp == "" {
			return ""
		}
		whole += stamp
	}
	return whole
}
