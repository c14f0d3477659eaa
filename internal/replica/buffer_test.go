package replica

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/placewell/placewell/internal/base/must"
)

// hoarder is a setter that holds up to 70 commands.
type hoarder struct {
	testing.TB
	held   [][]byte
	sealed chan struct{} // holds a value while some are being stored
}

func (h *hoarder) Restore(pebble.Reader) error {
	if len(h.held)+len(h.sealed) > 0 {
		h.Error("the state was replaced under commands that were held")
	}
	return nil
}

func (h *hoarder) Apply(_ *pebble.Batch, index uint64, command []byte) (any, error) {
	h.held = append(h.held, command)
	return index, nil
}

func (h *hoarder) Full() bool { return len(h.held) >= 70 }

func (h *hoarder) Seal() (write func(*pebble.Batch) error, stored func()) {
	held := h.held
	h.held = nil
	h.sealed <- struct{}{}
	return func(batch *pebble.Batch) (err error) {
		for i := 0; i < len(held) && err == nil; i++ {
			key, value, _ := bytes.Cut(held[i], []byte("="))
			err = batch.Set(key, value, nil)
		}
		return err
	}, func() { <-h.sealed }
}

func TestABufferLosesNothingToPowerCutsOrSnapshots(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 0, nil)
	c.newMachine = func() Machine { return &hoarder{TB: t, sealed: make(chan struct{}, 1)} }
	c.members = []*member{c.newMember(), c.newMember(), c.newMember()}
	c.start(c.members...)
	must.Pass(t, c.bootstrap())
	const each = 2010 // far more than the log keeps
	for round := range 4 {
		c.awaitTrust()
		lagging := c.others(c.leader())[0]
		if round > 0 {
			c.crash(lagging)
		}
		c.write(round*each, (round+1)*each)
		switch round {
		case 0:
			c.crash(c.members...)
			c.start(c.members...)
		case 1:
			lagging.disk = vfs.NewCrashableMem()
			fallthrough
		default:
			c.start(lagging)
		}
		c.expect((round + 1) * each)
	}
}
