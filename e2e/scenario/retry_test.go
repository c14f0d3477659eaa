//go:build scenarios

package scenario

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

// forgetful is a proxy's transport that never gets the reply to its first try,
// and tries again at another gateway.
type forgetful struct{ again *url.URL }

func (f forgetful) RoundTrip(request *http.Request) (*http.Response, error) {
	patience, _ := time.ParseDuration(request.Header.Get("Patience"))
	ctx, cancel := context.WithTimeout(request.Context(), patience)
	defer cancel()
	if dropped, err := client.Transport.RoundTrip(request.Clone(ctx)); err == nil {
		_, _ = io.Copy(io.Discard, dropped.Body)
		dropped.Body.Close()
	}
	request = request.Clone(request.Context())
	request.URL.Host = f.again.Host
	return client.Transport.RoundTrip(request)
}

// The proxy gives up before, while or after a request runs, through a rollout.
func TestRepliesDroppedBehindAProxyThatRetries(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 2, Lease: shortLease})
	reverse := httputil.NewSingleHostReverseProxy(must.Have(url.Parse(r.Machines[0].Gateway))(t))
	reverse.Transport = forgetful{must.Have(url.Parse(r.Machines[1].Gateway))(t)}
	proxy := httptest.NewServer(reverse)
	defer proxy.Close()

	deployed := make(chan error, 1)
	go func() { deployed <- r.deploy(r.binary("old")) }()
	var wg sync.WaitGroup
	var ids []string
	for ; len(deployed) == 0; time.Sleep(10 * time.Millisecond) {
		id, patience := strconv.Itoa(len(ids)), []string{"500us", "1ms", "2ms", "4ms", "100ms", "20s"}[len(ids)%6]
		ids = append(ids, id)
		wg.Go(func() {
			try := func() reply { return send(proxy.URL+"/do/dawdle/"+id, key, id, "Patience", patience) }
			got := try()
			for tries := 0; tries < 100 && (got.outcome == "running" || got.outcome == "refused"); tries++ {
				time.Sleep(100 * time.Millisecond)
				got = try()
			}
			if again := try(); got.outcome != "done" || again.body != got.body ||
				again.header.Get("Placewell-Original-Version") != got.body[:1] {
				t.Errorf("request %s, given up after %s: %+v, then %+v", id, patience, got, again)
			}
		})
	}
	wg.Wait()
	must.Pass(t, <-deployed)
	runs := r.runs()
	for _, id := range ids {
		if runs[id] != 1 {
			t.Errorf("request %s ran %d times", id, runs[id])
		}
	}
}

// The other machines cannot hear from the managers meanwhile, so they go on
// dialling the old version's addresses, where the new one now listens.
func TestProcessRestartedOnAnotherVersionsPort(t *testing.T) {
	t.Parallel()
	r := newRig(t, local.Options{Machines: 4})
	r.Machines[3].Kill() // the cut waits for its lease
	r.Machines = r.Machines[:3]
	deployed := make(chan error, 1)
	go func() { deployed <- r.deploy(r.binary("old")) }()
	must.Eventually(t, "both versions run", func() bool { s := r.status(); return s.Rollouts[len(s.Rollouts)-1].State == admin.Scheduled })
	heal := must.Have(network.Cut([]netip.Addr{r.Machines[1].IP, r.Machines[2].IP}, []netip.Addr{r.Managers[0].IP}))(t)
	processes := func() []admin.Process {
		machines := r.status().Machines
		return machines[slices.IndexFunc(machines, func(m admin.Machine) bool { return m.Name == r.Machines[0].Name })].Processes
	}
	// restart kills a process, calls meanwhile before its node can notice, and returns the successor once that serves.
	restart := func(p admin.Process, meanwhile func()) (next admin.Process) {
		r.Machines[0].Pause()
		must.Pass(t, syscall.Kill(p.PID, syscall.SIGKILL))
		meanwhile()
		r.Machines[0].Resume()
		must.Eventually(t, "the process has restarted", func() bool {
			return slices.ContainsFunc(processes(), func(now admin.Process) bool {
				next = now
				return now.Version == p.Version && now.PID != p.PID && slices.Equal(now.Modules, p.Modules)
			})
		})
		return next
	}
	before := processes()
	t.Logf("%+v", before)
	older, newer := before[0], before[len(before)-1]
	// A process takes the lowest free port. So the old one is kept off its own until the new one has taken that.
	var blocker net.PacketConn
	aside := restart(older, func() {
		must.Eventually(t, "its port is free", func() bool {
			blocker, _ = net.ListenPacket("udp", older.Address)
			return blocker != nil
		})
	})
	newerNow := restart(newer, func() { blocker.Close() })
	if olderNow := restart(aside, func() {}); older.Version >= newer.Version || newerNow.Address != older.Address || olderNow.Address != newer.Address {
		t.Fatalf("the versions have not swapped ports: %+v became %+v", before, processes())
	}
	stop := r.keepAsking()
	time.Sleep(2 * time.Second)
	must.Pass(t, heal())
	must.Pass(t, <-deployed)
	stop()
}
