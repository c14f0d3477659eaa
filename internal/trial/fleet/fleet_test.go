package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/need"
	"github.com/placewell/placewell/internal/trial"
	"github.com/placewell/placewell/internal/trial/report"
)

// prepared returns a bundle of a small program, with 8 s of traffic and those events.
func prepared(t *testing.T, events ...event) string {
	var w map[string]any
	must.Pass(t, json.Unmarshal(must.Have(os.ReadFile("../../../workloads/faults-short.json"))(t), &w))
	w["machine"], w["events"] = map[string]any{"module_memory_mib": 100}, events
	w["traffic"].(map[string]any)["phases"] = []any{map[string]any{"seconds": 8, "load": 0.3, "mix": map[string]int{"order": 1, "look": 1}}}
	dir := t.TempDir()
	must.Pass(t, Prepare(t.Context(), trial.Settings{File: must.Have(json.Marshal(w))(t), MemoryScale: 0.1}, dir, true, 0))
	return dir
}

// hosts returns the conductor with the manager, three for the store, a client and three machines, each with a loopback address.
func hosts(t *testing.T, bundle string) []Host {
	l, block := Layout{Managers: 1, Shards: 1, StoreHosts: 3, ClientHosts: 1, NodesPerHost: 1}, fmt.Sprintf("127.0.%d.", 1+rand.N(254))
	all, first := make([]Host, 8), 1+rand.N(240)
	for i := range all {
		l.Hosts = append(l.Hosts, fmt.Sprint(block, first+i))
	}
	for i := range all {
		all[i] = Host{Layout: l, Index: i, Bundle: bundle, Data: t.TempDir(), Seed: 1, Within: 5 * time.Minute, Console: t.Output()}
	}
	return all
}

// play runs every host to its end, the second of them by way of second.
func play(t *testing.T, all []Host, second func(Host) error) (*report.Report, []error) {
	var wg sync.WaitGroup
	errs := make([]error, len(all))
	for i, h := range all[1:] {
		wg.Go(func() {
			if i == 0 && second != nil {
				errs[1] = second(h)
			} else {
				_, errs[i+1] = h.Run(t.Context())
			}
		})
	}
	first := all[0]
	r := must.Have(first.Run(t.Context()))(t)
	wg.Wait()
	r.Print(t.Output())
	return r, errs[1:]
}

func TestEachHostStrikesItsOwnMembers(t *testing.T) {
	t.Parallel()
	all := hosts(t, prepared(t, event{"at_s": 3, "do": "kill", "target": "machines:1", "for_s": 2}))

	odd := append([]Host{}, all...)
	odd[6].Seed++
	r, errs := play(t, odd, nil)
	if want := all[0].Hosts[6] + ": its flags"; !strings.Contains(r.Missing(), want) || !strings.Contains(fmt.Sprint(errs[0]), want) {
		t.Errorf("a host with other flags gave %q, and %v on the others", r.Missing(), errs)
	}

	all[0].BackupTo = t.TempDir()
	r, errs = play(t, all, nil) // on the same hosts
	for _, err := range errs {
		must.Pass(t, err)
	}
	if r.Violations > 0 || r.Missing() != "" || len(r.Faults) != 1 || len(r.Hosts.Each) != len(all) || len(r.Hosts.Roles) != 4 {
		t.Fatalf("got %+v", r)
	}
	if age := r.Hosts.Figures["backup_age_most_s"]; age <= 0 || len(must.Have(os.ReadDir(all[0].BackupTo))(t)) == 0 {
		t.Errorf("no backup was kept, and its age is %v", age)
	}
	if r.Attempts["no connect"] == 0 || r.Faults[0].During.Requests == 0 {
		t.Errorf("the clients never met the dead machine: %v, %+v", r.Attempts, r.Faults[0])
	}
}

func TestTheTrafficGoesThroughProxies(t *testing.T) {
	t.Parallel()
	haproxy, err := exec.LookPath("haproxy")
	if err != nil {
		need.Missing(t, err)
	}
	bundle := prepared(t)
	for name, proxyHosts := range map[string]int{"beside the client": 0, "on a host of its own": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			all := hosts(t, bundle)
			for i := range all {
				all[i].HAProxy, all[i].ProxyHosts = haproxy, proxyHosts
			}
			r, errs := play(t, all, nil)
			must.Pass(t, errors.Join(errs...))
			if r.Violations > 0 || r.Missing() != "" || r.Machines != 3-proxyHosts || !(r.Hosts.Figures["proxy_us_a_request"] > 0) {
				t.Errorf("got %+v, with %v", r, r.Hosts.Figures)
			}
		})
	}
}

func TestTheStoreIsFilledBeforeTheOtherHostsAreNeeded(t *testing.T) {
	t.Parallel()
	all, parts := hosts(t, prepared(t)), t.TempDir()
	script := filepath.Join(parts, "fill")
	must.Pass(t, os.WriteFile(script, []byte(`cp "$2" "$0.$4-of-$6"`), 0o600))
	filled := watcher{"The store is filled", make(chan struct{})}
	all[0].Console = io.MultiWriter(all[0].Console, filled)
	var others sync.WaitGroup
	for i := range all {
		all[i].Fill = "sh " + script
		if h := all[i]; i > 0 {
			others.Go(func() {
				if h.role(i) != storeRole {
					select {
					case <-filled.seen:
					case <-t.Context().Done():
					}
				}
				if _, err := h.Run(t.Context()); err != nil && t.Context().Err() == nil {
					t.Error(err)
				}
			})
		}
	}
	t.Cleanup(others.Wait)
	r := must.Have(all[0].Run(t.Context()))(t)
	if r.Violations > 0 || r.Missing() != "" {
		t.Fatalf("got %+v", r)
	}
	for part := range 3 {
		if credential := must.Have(os.ReadFile(fmt.Sprintf("%s.%d-of-3", script, part)))(t); !strings.Contains(string(credential), "admin") {
			t.Errorf("part %d was not given the admin's credential", part)
		}
	}
}

// watcher closes seen when it is written the text.
type watcher struct {
	text string
	seen chan struct{}
}

func (w watcher) Write(p []byte) (int, error) {
	if strings.Contains(string(p), w.text) {
		close(w.seen)
	}
	return len(p), nil
}

func TestAHostRejoinsWithItsDisk(t *testing.T) {
	t.Parallel()
	all, serving := hosts(t, prepared(t)), watcher{"The first build serves", make(chan struct{})}
	all[0].Console = io.MultiWriter(all[0].Console, serving)
	r, errs := play(t, all, func(h Host) error {
		ctx, cutPower := context.WithCancel(t.Context())
		defer cutPower()
		go func() {
			select {
			case <-serving.seen:
				time.AfterFunc(8*time.Second, cutPower) // 3 s into the traffic
			case <-ctx.Done():
			}
		}()
		first := h
		_, _ = first.Run(ctx)
		mark := h.dir() + "/mark"
		if err := os.WriteFile(mark, nil, 0o600); err != nil {
			return err
		}
		if _, err := h.Run(t.Context()); err != nil {
			return err
		}
		return os.Remove(mark)
	})
	must.Pass(t, errs[0])
	if r.Violations > 0 || r.Missing() != "" || len(r.Faults) != 1 || r.Faults[0].Do != "restart" || r.Faults[0].Members[0] != "store1a" {
		t.Errorf("got %+v", r)
	}
}
