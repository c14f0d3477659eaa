package presence

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/enrol"
	"github.com/placewell/placewell/internal/replica"
	"github.com/placewell/placewell/internal/testing/bubble"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

func TestOnlyAReplicaThatHeldAStateLeavesOne(t *testing.T) {
	t.Parallel()
	for applied := range 2 {
		dir := t.TempDir()
		a := Agent{Member: enrol.Member{Dir: dir}, status: func() replica.Status { return replica.Status{Applied: uint64(applied)} }}
		must.Pass(t, os.MkdirAll(dir+"/shard/log", 0o700))
		must.Pass(t, a.SetAside(dir+"/shard"))
		left, kept := must.Get(filepath.Glob(dir+"/*/log")), must.Get(filepath.Glob(dir+"/replaced/*/log"))
		if len(left) > 0 || len(kept) != applied {
			t.Errorf("after %d entries, %v is left and %v is kept", applied, left, kept)
		}
	}
}

func TestAStateIsReportedAndKeptHoweverOldItIs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		credential := must.Get(must.Get(pki.NewAuthority()).Issue(pki.Store, "old"))
		a := Agent{Member: enrol.Member{Dir: t.TempDir()}, Dialer: &rpc.Dialer{Credential: credential}}
		state := filepath.Join(a.Member.Dir, KeptDir, time.Now().AddDate(-1, 0, 0).Format(keptLayout))
		must.Pass(t, os.MkdirAll(state, 0o700))
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		a.Start(ctx, new(rpc.Server), func() replica.Status { return replica.Status{Bootstrapped: true, Full: true} })
		<-ctx.Done()
		if _, err := os.Stat(state); err != nil || !a.report().Keeps {
			t.Errorf("the state gives %v, and the report is %+v", err, a.report())
		}
	})
}
