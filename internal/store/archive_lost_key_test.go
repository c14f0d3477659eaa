package store_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/gateway/ledger"
	"github.com/placewell/placewell/internal/store/backup/restore"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestAKeyThatWasNeverBackedUpDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	c, next := newCluster(t), newCluster(t)
	s := c.addShard(1, "")[0]
	next.addShard(1, "")
	a := c.startBackup(c.backupDirectory())
	order, target := restore.Store{At: a.awaitShipped()}, a.plan.Target.Location
	must.Pass(t, os.Rename(target, target+".away"))
	must.Pass(t, os.WriteFile(target, nil, 0o600)) // Nothing can be shipped to a file.

	key, book := ledger.Key("", "order"), ledger.New(c.client(pki.Process), ledger.Retention{})
	attempt, _, err := book.Claim(t.Context(), key, ledger.Fingerprint{}, time.Hour)
	must.Pass(t, err)
	must.Pass(t, book.Settle(attempt, 1, []byte("paid")))
	book.Close()
	s.stop()
	must.Pass(t, errors.Join(os.Remove(target), os.Rename(target+".away", target)))

	if err := a.restoreInto(t.Context(), next, order); !errors.Is(err, restore.ErrLoss) {
		t.Fatalf("with no consent to the loss, the restore gave %v", err)
	}
	order.AcceptLoss = true
	must.Pass(t, a.restoreInto(t.Context(), next, order))
	book = ledger.New(next.client(pki.Process), ledger.Retention{})
	defer book.Close()
	retry, _, wrong := book.Claim(t.Context(), key, ledger.Fingerprint{}, time.Hour)
	if must.Pass(t, wrong); retry != nil {
		wrong = errors.New("the retry may run")
	}
	knownbug.Expect(t, "key-never-backed-up-runs-again", wrong)
}
