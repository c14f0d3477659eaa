package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var longRequest = flag.Duration("long-request", 15*time.Second,
	"how long the requests of TestLongRequestsSurvive take; 4m outlasts every fixed timer")

func startPatient(t *testing.T, options local.Options) (c cluster, program string) {
	c, program = startEmpty(t, options), filepath.Join(must.Get(os.Getwd()), "patient")
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok("deploy", program)
	return c, program
}

func TestLongRequestsSurvive(t *testing.T) {
	t.Parallel()
	command := func(c cluster, args ...string) {
		if output, err := c.command(c.t.Context(), args...).CombinedOutput(); err != nil {
			c.t.Fatalf("placewell %v: %v\n%s", args, err, output)
		}
	}
	// Each procedure is done to the machine that runs the request.
	for name, procedure := range map[string]func(c cluster, m *local.Member, program string){
		"a drain":   func(c cluster, m *local.Member, _ string) { command(c, "drain", m.Name) },
		"a restart": func(c cluster, m *local.Member, _ string) { must.Pass(c.t, m.Stop()) },
		"a rollout": func(c cluster, _ *local.Member, program string) { command(c, "deploy", program, "--again") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, program := startPatient(t, local.Options{Machines: 3})
			answers, began := make(chan answer, len(c.Machines)), time.Now()
			for _, m := range c.Machines {
				go func() {
					answers <- send(&http.Client{Transport: fresh.Transport}, http.MethodPost,
						fmt.Sprint(m.Gateway, "/wait/", *longRequest), client.KeyHeader, m.Name)
				}()
			}
			var line struct{ Machine string }
			must.Eventually(t, "a request runs", func() bool {
				return json.Unmarshal([]byte(c.ok("logs", "--json", "--contains", "a long request has begun", "-n", "1")), &line) == nil
			})
			procedure(c, c.Machines[slices.IndexFunc(c.Machines, func(m *local.Member) bool { return m.Name == line.Machine })], program)
			if took := time.Since(began); took < *longRequest {
				t.Errorf("it ended after %v, before the request", took)
			}
			for range c.Machines {
				if a := <-answers; a.body != "finished" || a.version != 1 {
					t.Errorf("a request gave %v, from version %d", a, a.version)
				}
			}
		})
	}
}

// The client and the cluster share this host's clock.
func TestBackgroundWorkStartsAfterTheLastAdmissionToBlue(t *testing.T) {
	t.Parallel()
	c, program := startPatient(t, local.Options{Lease: shortLease})
	background(t, c.command(t.Context(), "deploy", program, "--again"))
	var lastToBlue time.Time
	var began int64
	for giveUp := time.Now().Add(patience); began == 0; time.Sleep(2 * time.Millisecond) {
		sent := time.Now()
		switch a := send(retrying, http.MethodGet, c.Machines[0].Gateway+"/began"); {
		case sent.After(giveUp):
			t.Fatalf("green's background work has not begun: %v", a)
		case a.version == 1:
			lastToBlue = sent
		case a.version == 2:
			began = must.Get(strconv.ParseInt(a.body, 10, 64))
		}
	}
	if early := lastToBlue.Sub(time.Unix(0, began)); early > 0 {
		t.Errorf("blue served a request that was sent %v after green's background work began", early)
	}
}
