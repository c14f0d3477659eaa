package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"

	"github.com/placewell/placewell/internal/agent/goroutine"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/cluster/schema"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/walk"
)

// The state of an index's epoch is kept in the store, since a process hears late of what the managers decide.
// It is absent at first, may become complete, and stays ended once a version that lacks the index is about to write.
const (
	epochComplete = "complete"
	epochEnded    = "ended"
	// Every read of the index reads the state, so that has copies on many shards. Each is true by itself.
	stateCopies = 32
)

// ErrIndexIncomplete refuses the read of an index that may lack entries.
var ErrIndexIncomplete = errors.New("the index is not complete")

func (d *Declaration) stateKey(epoch schema.IndexEpoch, number int) kv.Key {
	hash := xxhash.Sum64String(epoch.Index)
	return kv.Key{Space: kv.IndexStateSpace, Name: fmt.Sprintf("%s %x %d %d", d.schema.Name, hash, epoch.Stamp, number)}
}

// setState writes every copy. Only epochEnded replaces another state.
func (s *Session) setState(ctx context.Context, version uint64, d *Declaration, epoch schema.IndexEpoch, state string) error {
	writes := make([]kv.Write, stateCopies)
	for i := range writes {
		writes[i] = kv.Write{Key: d.stateKey(epoch, i), Value: []byte(state), Always: state == epochEnded, Version: version}
	}
	return s.swapAll(ctx, writes)
}

func (s *Session) swapAll(ctx context.Context, writes []kv.Write) error {
	return walk.Each(writes, func(w kv.Write) error {
		_, _, err := s.config.Store.Swap(ctx, w)
		return err
	})
}

// knows reports whether this process has learnt that an epoch has reached a state.
func (s *Session) knows(d *Declaration, epoch schema.IndexEpoch, state string) bool {
	_, known := s.reached.Load(reachedState{d, epoch, state})
	return known
}

type reachedState struct {
	table *Declaration
	epoch schema.IndexEpoch
	state string
}

// endEpochs comes before each write. It stops older versions from reading the indexes that this one does not keep.
func (o *operation) endEpochs(ctx context.Context, d *Declaration) error {
	for _, epoch := range o.use(d).Ends {
		if o.knows(d, epoch, epochEnded) {
			continue
		}
		if err := o.setState(ctx, o.author.Version, d, epoch, epochEnded); err != nil {
			return outcome.Refused("closing the index by %s: %s", epoch.Index, err.Error())
		}
		o.reached.Store(reachedState{d, epoch, epochEnded}, nil)
	}
	return nil
}

// checkState returns an error unless an epoch is complete.
func (s *Session) checkState(ctx context.Context, x *Index, epoch schema.Epoch) error {
	record, err := s.config.Store.Get(ctx, x.table.stateKey(x.in(epoch), rand.IntN(stateCopies)))
	switch {
	case err != nil:
		return err
	case string(record.Value) == epochEnded:
		return outcome.Refused("%w, since a version that does not keep it has begun to write", ErrIndexIncomplete)
	case record.Revision == 0 && !epoch.Empty:
		s.stopCopy(ctx, "it reads an index that is not complete yet")
		return outcome.Refused("%w; it is filled once the last version has exited, as `placewell status` shows", ErrIndexIncomplete)
	}
	return nil
}

func (x *Index) in(epoch schema.Epoch) schema.IndexEpoch {
	return schema.IndexEpoch{Index: x.name, Stamp: epoch.Stamp}
}

// whileComplete runs read, whose result counts only if there is no error. The filling must have ended before
// the read begins. The epoch's end may be looked for meanwhile, since it comes before any write that the read would miss.
func (s *Session) whileComplete(ctx context.Context, x *Index, read func() error) error {
	if s.policy.Load() == nil {
		return read() // A store with no managers begins empty, and has one version.
	}
	epoch := s.use(x.table).Indexes[x.name]
	checked := make(chan error, 1)
	go func() {
		goroutine.GrowStack[goroutine.ForStep]()
		checked <- s.checkState(ctx, x, epoch)
	}()
	if s.knows(x.table, x.in(epoch), epochComplete) {
		err := read()
		return cmp.Or(<-checked, err)
	}
	if err := <-checked; err != nil {
		return err
	}
	s.reached.Store(reachedState{x.table, x.in(epoch), epochComplete}, nil)
	return read()
}
