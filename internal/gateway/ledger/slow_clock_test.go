package ledger

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/testing/knownbug"
)

// bySlowClock is a store as a gateway sees it whose clock is two seconds slow, so that each transaction seems younger.
type bySlowClock struct{ kv.Store }

func (s bySlowClock) Get(ctx context.Context, key kv.Key) (kv.Record, error) {
	row, err := s.Store.Get(ctx, key)
	if key.Space == kv.TxnSpace {
		txn := kv.ReadTxn(new(field.Read(row.Value)))
		txn.Born += 2e6
		row.Value = txn.Append(nil)
	}
	return row, err
}

func TestAGatewayWithASlowClockDoesNotSayRunningAfterAborted(t *testing.T) {
	withBooking(t, func(t *testing.T, b *booking) {
		b.downUntil = time.Now().Add(time.Hour)
		b.ledger.Abort(b.attempt, nil, 1, abortedAnswer)
		slow := New(bySlowClock{&stoppedShard{booking: b}}, Retention{})
		defer slow.Close()
		_, verdict, err := begin(t.Context(), slow, Fingerprint{1})
		must.Pass(t, err)
		var wrong error
		if verdict.Standing == Running {
			wrong = errors.New("the retry is told running")
		}
		knownbug.Expect(t, "aborted-key-reads-as-running", wrong)
	})
}
