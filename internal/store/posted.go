package store

import (
	"errors"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// receipt returns that of a write that was applied.
func (j *job) receipt() kv.Receipt {
	r := kv.Receipt{Client: j.request.Client, Sequence: j.request.Sequence, Revision: j.answer.Revision}
	if j.postedTo != nil {
		r = j.posting.Receipt(j.answer.Revision)
	}
	r.Instant, r.Mark = j.stamp(), j.mark
	return r
}

// endPosted sends the receipt of a posted write whose batch has ended, unless a follower does. The write
// has only this one copy, so any verdict on it is final. Nobody is told of one that is in doubt.
func (r *relay) endPosted(j *job) {
	switch {
	case j.relayed:
	case j.err == nil && j.answer.Status == kv.OK:
		r.take(j.receipt().Append(nil))
	case j.err == nil || errors.Is(j.err, outcome.ErrRefused):
		r.take(j.posting.Receipt(0).Append(nil))
	}
	j.relayed = true // Nobody reads the reply, so it gets no packet of its own.
}
