package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/placewell/placewell/client"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/manager/planner"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestDeployRepeatAndRollBack(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 2, Lease: shortLease})
	greet := c.Machines[0].Gateway + "/greet"
	contains(t, c.fails("rollback"), "no earlier build")

	contains(t, c.ok(c.deployment(`greeting = "two"`, "--dry-run")...), "it would be version 2")
	expect(t, greet, "one")
	contains(t, c.ok(c.deployment(`greeting = "two"`)...), "starting", "done")
	for _, gateway := range c.Gateways() {
		expect(t, gateway+"/greet", "two")
	}
	contains(t, c.ok(c.deployment(`greeting = "two"`)...), "nothing to do: version 2")

	c.ok("rollback")
	if version := expect(t, greet, "one"); version != 3 {
		t.Errorf("the rollback is version %d", version)
	}
	c.ok(c.deployment(`greeting = "two"`)...)
	for range 2 {
		c.ok(c.deployment(`greeting = "two"`, "--id", "restart")...)
	}
	contains(t, c.fails(c.deployment(`greeting = "three"`, "--id", "restart")...), "was used for version 5")
	c.ok(c.deployment(`greeting = "two"`, "--again")...)
	history := asJSON[[]admin.Rollout](c.operator, "history")
	if len(history) != 6 || !history[2].Rollback ||
		slices.ContainsFunc(history, func(r admin.Rollout) bool { return r.State != admin.Done }) {
		t.Errorf("the history is %+v", history)
	}
	contains(t, c.ok("history"), "rollback")
}

func TestDeployKeepsSettingsUnlessToldOtherwise(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Lease: shortLease})
	greet := c.Machines[0].Gateway + "/greet"
	said := c.ok(c.deployment(`greeting = "secret"`)...)
	contains(t, said, "against version 1: changes front.greeting")
	contains(t, c.ok("deploy", probe), "kept from version 2", "nothing to do")
	for _, flags := range [][]string{{"--again", "--dry-run"}, {"--again"}, {"--id", "named"}, {"--id", "named"}} {
		output := c.ok(append([]string{"deploy", probe}, flags...)...)
		contains(t, output, "settings: kept from version")
		said += output
		expect(t, greet, "secret")
	}
	refusal := c.fails("deploy", filepath.Join(must.Get(os.Getwd()), "picky"), "--dry-run")
	contains(t, refusal, "with the settings of version 4", `no module is named "front"`, "--no-config")
	contains(t, c.fails("deploy", probe, "--config", ""), "--config needs a file")

	cleared := c.ok("deploy", probe, "--no-config")
	contains(t, cleared, "removes front.greeting")
	expect(t, greet, "")
	c.ok("rollback")
	c.ok("deploy", probe, "--again")
	expect(t, greet, "secret")
	if said += refusal + cleared; strings.Contains(said, "secret") {
		t.Errorf("a value was printed:\n%s", said)
	}
}

// greetsOne keeps the text that start deploys. A deploy that removed it along with another change would be refused.
const greetsOne = "greeting = \"one\"\n"

func TestBadBuildsLeaveTheOldVersionServing(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Lease: shortLease})
	contains(t, c.fails(c.deployment(`greting = "x"`)...), "greting", "did you mean")
	contains(t, c.fails("deploy", "/bin/sh"), "not a Go program")
	must.Pass(t, os.WriteFile(filepath.Join(c.dir, "go.mod"), []byte("module broken\n"), 0o600))
	must.Pass(t, os.WriteFile(filepath.Join(c.dir, "main.go"), []byte("package main\nfunc main() { oops() }\n"), 0o600))
	contains(t, c.fails("deploy", "."), "undefined: oops")
	for range 2 { // a repeat is not taken for a success
		contains(t, c.fails(c.deployment(greetsOne+`broken = true`)...), "dropped", "two and two make five")
	}

	contains(t, c.fails("abort"), "no rollout")
	stuck := make(chan string, 1)
	go func(args []string) {
		_, stderr, _ := c.try(args...)
		stuck <- stderr
	}(c.deployment(greetsOne + `stuck = true`))
	must.Eventually(t, "the rollout says what it waits for", func() bool {
		return strings.Contains(c.ok("history"), "the database is away")
	})
	contains(t, c.ok("abort"), "version 4 is dropped")
	contains(t, <-stuck, "aborted")
	if version := expect(t, c.Machines[0].Gateway+"/greet", "one"); version != 1 {
		t.Errorf("version %d serves", version)
	}
}

func TestOnlyTheAdminCredentialDeploys(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	c.ok("init", "other", "--managers", addresses(c.Managers...))
	relabelled := strings.Replace(string(must.Get(os.ReadFile(filepath.Join(c.Dir, "node.json")))), `"role": "node"`, `"role": "admin"`, 1)
	must.Pass(t, os.WriteFile(filepath.Join(c.dir, "relabelled.json"), []byte(relabelled), 0o600))
	for credential, reason := range map[string]string{
		"":                                "no cluster is named",
		filepath.Join(c.Dir, "node.json"): "needs admin.json",
		"relabelled.json":                 "not an operator's",
		"other/admin.json":                "another cluster",
	} {
		contains(t, operator{t, c.dir, credential}.fails("deploy", probe), reason)
	}
	if history := asJSON[[]admin.Rollout](c.operator, "history"); len(history) != 0 {
		t.Errorf("the history is %+v", history)
	}
}

func TestLookAndSteer(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 3})
	gateway := c.Machines[0].Gateway
	s := c.status()
	if s.Serving != 1 || len(s.Machines) != 3 || len(s.Shards) != 1 || len(s.Shards[0]) != 3 {
		t.Errorf("the status is %+v", s)
	}
	contains(t, c.ok("status"), "version 1", "3 up", "shard 1", "leader", "counter")

	explanation := asJSON[planner.Explanation](c.operator, "explain", "counter")
	if len(explanation.Machines) == 0 || len(explanation.Reasons) == 0 {
		t.Fatalf("the explanation is %+v", explanation)
	}
	contains(t, c.fails("explain", "countr"), "countr")

	var line struct{ Machine, Text string }
	must.Pass(t, json.Unmarshal([]byte(c.ok("logs", "--json", "--contains", "front is open", "-n", "1")), &line))
	contains(t, line.Machine+" "+line.Text, "machine", "module=front")

	followed, _ := background(t, c.command(t.Context(), "logs", "-f", "-n", "0"))

	send(fresh, http.MethodPost, gateway+"/count/a", client.KeyHeader, "first")
	for key, want := range map[string]string{"first": "done 1", `"first"`: "done 1", "never": "unused "} {
		if story := asJSON[struct{ Outcome, Body string }](c.operator, "lookup", key); story.Outcome+" "+story.Body != want {
			t.Errorf("the key %q: %+v", key, story)
		}
	}

	finish := load(t, fresh, always(gateway))
	contains(t, c.ok("freeze"), "frozen")
	drained := explanation.Machines[0]
	c.ok("drain", drained)
	if s := c.status(); s.machine(drained).State != admin.MachineDrained || !s.Controls.Frozen {
		t.Errorf("after a drain, the status is %+v", s)
	}
	c.ok("drain", drained, "--undo")
	contains(t, c.ok("freeze", "--undo"), "placement is free")
	finish()

	c.Shards[0][2].Kill()
	if replica := c.status().Shards[0][2]; replica.State != "unreachable" {
		t.Errorf("a dead replica is %+v", replica)
	}

	must.Pass(t, c.Managers[0].Stop())
	must.Eventually(t, "a new line is followed", func() bool { return strings.Contains(followed(), "no link to a leading manager") })
	if strings.Contains(followed(), "node is up") {
		t.Errorf("logs -f -n 0 printed old lines:\n%s", followed())
	}
}
