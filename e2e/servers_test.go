package e2e

import (
	"fmt"
	"os/signal"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestEveryServerLogsTheSignalThatStopsIt(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	signals := map[*local.Member]syscall.Signal{c.Shards[0][0]: syscall.SIGTERM, c.Managers[0]: syscall.SIGTERM, c.Machines[0]: syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) {
		signals[c.Shards[0][1]] = syscall.SIGHUP
	}
	for m, sent := range signals {
		m.Signal(sent)
		must.Eventually(t, fmt.Sprint(m.Address, " logs why it stops"), func() bool { return strings.Contains(logOf(m), `stopping cause="`+sent.String()) })
	}
}

func TestANewStoreServerFindsALeaderThatItsFileDoesNotList(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Managers: 3})
	for i, spare := range c.spares("manager", "a", "a", "a") {
		c.ok("replace", c.Managers[i].Address, spare.Address)
	}
	c.awaitState(admin.ServerSpare, c.spares("store", "a")...)
}
