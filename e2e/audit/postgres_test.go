package audit

import (
	"fmt"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/store/localpg"
	"github.com/placewell/placewell/internal/testing/need"
	"github.com/placewell/placewell/internal/trial/local"
)

// startDatabase starts a PostgreSQL server in the audit's network.
func startDatabase(t *testing.T) *localpg.Server {
	fullOnly(t)
	server, err := localpg.New()
	if err != nil && strings.Contains(err.Error(), syscall.EINVAL.Error()) {
		need.Missing(t, "PostgreSQL needs a second user in the audit's namespace, which only root can map")
	}
	must.Pass(t, err)
	t.Cleanup(func() { must.Pass(t, server.Close()) })
	return server
}

// The rows of one shard of two go back while everything runs. One machine has the lost records in
// its cache, as in TestRecoverShardBehindACache, and the other shard has answers that vouch for them.
func TestPostgresRowsArePutBack(t *testing.T) {
	t.Parallel()
	for name, tables := range map[string][]string{"rows": {"placewell_rows"}, "rows and head": {"placewell_shard", "placewell_rows"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			restored, other := startDatabase(t), startDatabase(t)
			urls := []string{restored.URL(restored.Address), other.URL(other.Address)}
			r := startAs(t, "a", local.Options{Managers: 3, Machines: 3, Postgres: urls, PostgresNoFailover: true})
			r.stopLoad()
			var copying, restoring string
			for _, table := range tables {
				copying += fmt.Sprintf("CREATE TABLE copy_of_%[1]s AS TABLE %[1]s;", table)
				restoring += fmt.Sprintf("DELETE FROM %[1]s; INSERT INTO %[1]s TABLE copy_of_%[1]s;", table)
			}
			loss := Loss{Safe: wire.Now()}
			must.Pass(t, restored.Exec(copying))
			r.appendAll(0, "cached", 80, 2)
			var keyed []Attempt
			for i := range 40 {
				request := r.Request(wire.Order{Op: wire.Append, Key: fmt.Sprint("keyed", i)})
				request.Keyed = true
				keyed = append(keyed, r.Send(request, first, r.Gateway()))
			}
			r.outage("put the rows back", func() {
				must.Pass(t, restored.Exec(restoring))
				loss.Struck = wire.Now()
				r.do("shard", "resume", "--accept-data-loss")
				loss.Mended = wire.Now()
				r.With(func(h *History) { h.Losses = append(h.Losses, loss) })
				for _, request := range keyed {
					r.Send(request, retry, r.Gateway())
				}
				r.appendAll(1, "start", 30, 1)
				r.appendAll(1, "cached", 80, 1)
				r.appendAll(0, "cached", 80, 1)
				r.startLoad()
			})
			r.finish()
		})
	}
}

// The old primary answers nothing, not even with a reset, so every connection to it must time out.
func TestPostgresPrimaryGoesSilent(t *testing.T) {
	t.Parallel()
	var primaries, standbys []*localpg.Server
	var urls []string
	for range 2 {
		primary := startDatabase(t)
		standby := must.Have(primary.NewStandby())(t)
		t.Cleanup(func() { must.Pass(t, standby.Close()) })
		primaries, standbys = append(primaries, primary), append(standbys, standby)
		urls = append(urls, primary.URL(primary.Address, standby.Address))
	}
	r := startAs(t, "a", local.Options{Managers: 3, Machines: 3, Postgres: urls})
	for i, primary := range primaries {
		r.outage("silence a primary, and promote its standby", func() {
			ip := netip.MustParseAddrPort(primary.Address).Addr().AsSlice()
			r.filter([]rule{headerHas(sourceAt, ip...), headerHas(destinationAt, ip...)}, nil, drop)
			time.Sleep(time.Duration(1+2*i) * time.Second)
			primary.Crash()
			next := must.Have(standbys[i].Promote())(t)
			t.Cleanup(func() { must.Pass(t, next.Close()) })
		})
	}
	r.finish()
}
