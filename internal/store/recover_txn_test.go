package store_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/testing/knownbug"
	"github.com/placewell/placewell/internal/transport/pki"
)

func TestARecoveryFromAMemberThatLagsLeavesTransactionsWhole(t *testing.T) {
	t.Parallel()
	for name, hasStaged := range map[string]bool{"it has no trace of the transaction": false, "it has the staged commit": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, keys := newCluster(t), spread(t, "")
			servers := c.addShard(3, "")
			otherShard := hostOf(c.addShard(1, "")[0].config.Address)
			c.raiseFormat()
			s, survivor, third := c.store(), servers[0], servers[2]
			// The survivor is part of every majority until it lags.
			third.stop()
			lag := func() {
				third.start()
				operator := replica.Operator{Dialer: c.dialer(pki.Admin, clientHost), Role: pki.Store, Members: survivor.config.Replicas}
				must.Pass(t, operator.AwaitHealthy(t.Context(), operator.Members...))
				survivor.stop()
			}
			for _, key := range keys {
				overwrite(t, s, key, "old")
			}
			if !hasStaged {
				lag()
			}
			wantValues(t, s, "old", keys...)

			c.network.block(func(from, to string) bool {
				return (from == otherShard) != (to == otherShard) && from != clientHost && to != clientHost
			})
			x := beginIn(t, s, c.shards.Spans(0)[0].From)
			x.deferPut("new", keys...)
			must.Pass(t, x.finish())
			if hasStaged {
				lag()
			}
			c.network.block(nil)
			wantValues(t, s, "new", keys...)

			c.recoverFrom(survivor, servers)
			c.resume(0)
			var values []string
			for _, key := range keys {
				values = append(values, string(must.Have(c.store().Get(t.Context(), key))(t).Value))
			}
			var wrong error
			if slices.Contains(values, "old") && slices.Contains(values, "new") {
				wrong = fmt.Errorf("one transaction wrote all the records, which now have %q", values)
			}
			knownbug.Expect(t, "recover-halves-transaction", wrong)
		})
	}
}
