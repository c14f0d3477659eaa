package sim

import (
	"context"
	"errors"
	"time"

	"github.com/placewell/placewell/internal/agent/table"
	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/kv"
	"github.com/placewell/placewell/internal/store/manage"
)

// settleWithin is how long after its booking a request may be settled, which is longer than most procedures take.
const settleWithin = 20 * time.Second

// A process is one version of the program. Its requests keep it, however many versions follow.
type process struct {
	version uint64
	session *table.Session
}

func (m *machine) startProcess(ctx context.Context, version uint64) {
	session := table.NewSession(table.Config{Store: watched{m.client, m.model}, Tables: []table.Any{bookings}, Version: version})
	context.AfterFunc(ctx, session.Close)
	m.process.Store(&process{version, session})
}

// followFloor stands in for the deploy that follows a new generation. It does not wait for every shard to be in that.
func (m *machine) followFloor(ctx context.Context, store *manage.Client, every time.Duration) {
	for sleep.For(ctx, every) {
		if shards := m.node.Map(); shards != nil {
			if floor := store.Inspect(ctx, shards.Shards[shards.Present()[0]]).Settings.Floor; floor > m.process.Load().version {
				m.startProcess(ctx, floor)
			}
		}
	}
}

// settleLater gives the answer for a booking that the process saw some time ago.
func (m *machine) settleLater(p *process, attempt *ledger.Attempt, answer write) {
	toldUnknown := []byte{1, 2} // It is stored with no version, by which the audit tells it from an answer that was trimmed.
	if m.ledger.Settle(attempt, 0, toldUnknown) != nil {
		return
	}
	m.running.Go(func() {
		if !sleep.For(m.alive, time.Duration(kv.Slot(answer.name))*settleWithin/kv.Slots) {
			return
		}
		_ = m.model.record(answer, func() error {
			settlement, err := ledger.SettleLater(m.alive, m.client, attempt.Token(), p.version, []byte("done"))
			if err == nil && settlement != ledger.Settled {
				return errors.New("the key is gone")
			}
			return err
		})
	})
}
