package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/replica/consensus"
	"github.com/placewell/placewell/internal/trial/local"
)

// killFirst kills the holder of a group's first seat, and returns the other two once each is the other's only witness.
func killFirst(t *testing.T, group []*local.Member) []*local.Member {
	bySeat := slices.SortedFunc(slices.Values(group), func(a, b *local.Member) int { return strings.Compare(a.Address, b.Address) })
	bySeat[0].Kill()
	for witnessSeat, m := range map[int]*local.Member{3: bySeat[1], 2: bySeat[2]} {
		must.Eventually(t, m.Name+" has one witness", func() bool {
			var parting consensus.Parting
			for _, path := range must.Get(filepath.Glob(m.Dir + "/*/parting")) {
				must.Pass(t, cbor.Unmarshal(must.Get(os.ReadFile(path)), &parting))
			}
			return parting.Renewing == 1<<witnessSeat
		})
	}
	return bySeat[1:]
}

func TestCrashesWhileAZoneIsDownNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Managers: 3})
	c.awaitSettled()
	count := c.Machines[0].Gateway + "/count/a"
	managers, stores := killFirst(t, c.Managers), killFirst(t, c.Shards[0])
	for round, victims := range [][]*local.Member{{managers[0], stores[0]}, {managers[1], stores[1]}, slices.Concat(managers, stores)} {
		for _, m := range victims {
			m.Crash()
		}
		for _, m := range victims {
			must.Pass(t, m.Start())
		}
		c.ok("await", managers[0].Address, managers[1].Address, stores[0].Address, stores[1].Address)
		send(retrying, http.MethodPost, count)
		expect(t, count, fmt.Sprint(round+1))
	}
}
