package audit

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/base/must"
)

// secret is a part of every value that must stay unsaid.
const secret = "hunter2"

// requireDiscreet requires that a text holds no secret, and nothing that a terminal would obey.
func (s *site) requireDiscreet(source, text string) {
	s.t.Helper()
	for line := range strings.Lines(text) {
		if strings.Contains(line, secret) || strings.ContainsAny(line, "\x1b\a\u009b") {
			s.t.Errorf("%s said %q", source, line)
			return
		}
	}
}

// requireDiscreetRecords looks at all that an operator can read afterwards.
func (s *site) requireDiscreetRecords() {
	for _, command := range []string{"status", "status --json", "history", "history --json", "logs --lines 5000", "why"} {
		said, _ := s.command(strings.Fields(command)...)
		s.requireDiscreet(command, said)
	}
	for _, m := range s.Members() {
		s.requireDiscreet(m.Log, string(must.Have(os.ReadFile(m.Log))(s.t)))
	}
}

func testWrongSettingsAreRefusedAndNotQuoted(t *testing.T) {
	s := startSite(t, "")
	const url = `"postgres://admin:` + secret + `@db/shop"`
	for line, named := range map[string]string{
		"pool_size = " + url:                      "pool_size",
		"timeout = " + url:                        "timeout",
		"retries = [\"1s\", " + url + "]":         "retries",
		"retries = " + url:                        "retries",
		"limits = " + url:                         "limits",
		"limits = { burst = " + url + " }":        "burst",
		"weights = { eu = " + url + " }":          "weights",
		"pasword = " + url:                        "pasword",
		"timeout = admin:" + secret + "@db":       "line",
		"timeout = \"" + secret:                   "line",
		"timeout = 30":                            "timeout",
		"timeout = \"30\"":                        "timeout",
		"timeout = 1.5":                           "timeout",
		"retries = [\"1s\", 2]":                   "retries",
		"limits.idle = 30":                        "idle",
		"limits.burst = 300":                      "burst",
		"pool_size = 8.5":                         "pool_size",
		"pool_size = 8\nPool_Size = 16":           "pool_size",
		"limits = { burst = 1, BURST = 2 }":       "burst",
		"limits.burst = 1\nLimits.idle = \"30s\"": "limits",
	} {
		said, status := s.command("deploy", binary(wire.New), "--dry-run", "--config", s.config("", firstKey, line))
		if status == 0 || !strings.Contains(strings.ToLower(said), named) {
			t.Errorf("%q must be refused by name; deploy ended with %d and said %q", line, status, said)
		}
		s.requireDiscreet("deploy", said)
	}
	s.requireDiscreetRecords()

	stop := background(func(ctx context.Context) { s.offer(ctx, release{perSecond: 400}) })
	s.await("the traffic is saved", func() bool { return s.try("traffic", s.file("traffic.json")) == nil })
	stop()
	marked := func(name string) string {
		text := strings.ReplaceAll(string(must.Have(os.ReadFile(name))(t)), "\n", "\r\n")
		must.Pass(t, os.WriteFile(name, []byte("\ufeff"+text), 0o600))
		return name
	}
	s.do("deploy", binary(wire.New), "--dry-run", "--traffic", marked(s.file("traffic.json")), "--config", marked(s.config("", firstKey, `timeout = "30s"`)))
}

func testProgramsErrorsHoldNoSettingsOrEscapes(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	// Without this line in the serving file, a deploy that changes the key along with a flaw would not be tried.
	apart := s.config("", firstKey, "")
	must.Pass(t, os.WriteFile(apart, append([]byte("secrets = 'apart'\n"), must.Have(os.ReadFile(apart))(t)...), 0o600))
	s.do("deploy", binary(wire.Old), "--config", apart, "--judge-for", "0")
	for i, flaw := range []wire.Flaw{wire.ValidateTells, wire.OpenTells, wire.OpenPanics, wire.CheckTells, wire.JobTells} {
		said, _ := s.command(s.shipping(wire.New, flaw, fmt.Sprintf(`sk "live" %s/%d`, secret, i))...)
		if !strings.Contains(said, "the bank") {
			t.Errorf("the site %s, and deploy did not give the cause:\n%s", flaw, said)
		}
		s.requireDiscreet("the deploy of a site that "+string(flaw), said)
	}
	s.requireDiscreetRecords()
}

// Each string is malformed, or names a closed port in the audit's own network.
func testStoreDoesNotQuoteItsConnectionString(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	for i, url := range []string{
		"postgres://admin:%s@127.0.0.1:1/shop",
		"postgres://admin:%s@127.0.0.1:port/shop",
		"postgres://admin:%s%%zz@127.0.0.1:1/shop",
		"postgres://admin:x@y#%s@127.0.0.1:1/shop?host=127.0.0.1&port=1&sslmode=wrong",
		"postgres://admin@127.0.0.1:1/shop?password=%s&sslmode=wrong",
		"host=127.0.0.1 port=1 password=%s",
		"host=127.0.0.1 port=1 password = '%s",
		"host=127.0.0.1 port=1 password=two %s",
		"host=127.0.0.1 port=none sslpassword=%s",
	} {
		m := s.NewMember("store", fmt.Sprint("lone", i), "--postgres", fmt.Sprintf(url, secret))
		must.Pass(t, m.Start())
		t.Cleanup(m.Kill)
		if m.AwaitListening(t.Context()) == nil {
			t.Cleanup(background(func(context.Context) {
				said, _ := s.command("shard", "add", m.Address)
				s.requireDiscreet("shard add", said)
			}))
		}
		t.Cleanup(func() { s.requireDiscreet(m.Log, string(must.Have(os.ReadFile(m.Log))(t))) })
	}
	time.Sleep(5 * time.Second)
	s.requireDiscreetRecords()
}

// One machine is removed while it is down, and one while it is cut off with its connections open.
func testRemovedMachinesStayOut(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	down, cutOff := s.Machines[0], s.Machines[1]
	down.Kill()
	heal := s.cut("both ways", s.Machines[1:2], s.Managers)
	s.await("both machines are removed", func() bool { return s.try("remove", down.Name, cutOff.Name) == nil })
	s.await("a record is written", func() bool {
		return s.send(ask{method: http.MethodPost, target: "/note/later?set=" + secret, gateway: s.Machines[2].Gateway}).body == secret
	})
	heal()
	must.Pass(t, down.Start())
	for began := time.Now(); time.Since(began) < 15*time.Second; time.Sleep(100 * time.Millisecond) {
		for _, m := range s.Machines[:2] {
			if got := s.send(ask{target: "/note/later", gateway: m.Gateway, patience: time.Second}); got.outcome == done {
				t.Fatalf("%s was removed, and answers %+v", m.Name, got)
			}
		}
	}
	if listed := s.status().Machines; !slices.Equal(listed, []machine{{s.Machines[2].Name, "up"}}) {
		t.Errorf("the machines are %+v", listed)
	}
	s.destroy(down)
	s.boot(down)
	s.await("an empty machine joins under the name", func() bool { return s.send(ask{target: "/note/later", gateway: down.Gateway}).body == secret })
}

// The machine still has its lease and its open links, and cannot hear that it is revoked.
// So only the stores and its peers can keep a later write from it.
func testRevokedMachineLosesItsOpenLinks(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	revoked, other := s.Machines[0], s.Machines[1]
	targets := []string{"/note/later"}
	for item := range 12 {
		targets = append(targets, fmt.Sprint("/price/", item))
	}
	for _, target := range slices.Repeat(targets, 3) {
		s.expect(http.MethodPost, target+"?set=open", "open")
	}
	s.cut("both ways", s.Machines[:1], s.Managers)
	s.do("revoke", "node", revoked.Name)
	time.Sleep(newsTravels)
	var requests sync.WaitGroup
	defer requests.Wait()
	for _, target := range targets {
		requests.Go(func() {
			s.send(ask{method: http.MethodPost, target: target + "?set=" + secret, gateway: other.Gateway})
			if got := s.send(ask{target: target, gateway: revoked.Gateway}); got.body == secret {
				t.Errorf("the revoked machine has read %s", target)
			}
			if got := s.send(ask{method: http.MethodPost, target: target + "?set=forged", gateway: revoked.Gateway}); got.outcome == done {
				t.Errorf("the revoked machine has written %s", target)
			}
		})
	}
}

func testRevokedCredentialsStayOut(t *testing.T) {
	fullOnly(t)
	s := startSite(t, "")
	s.expect(http.MethodPost, "/note/kept?set="+secret, secret)
	reads := [][]string{{"record", "records", "kept"}, {"logs"}, {"backup", "store", s.file("store.backup")}, {"backup", "managers", s.file("managers.zip")}}
	requireAccess := func(credential string, allowed bool, commands ...[]string) {
		t.Helper()
		for _, command := range commands {
			if said, status := s.command(slices.Concat(command, []string{"--credential", credential})...); (status == 0) != allowed {
				t.Errorf("%v with %s ended with %d, and said %q", command, credential, status, said)
			}
		}
	}
	issue := func(role, name string) string {
		requireAccess(s.file("manager.json"), true, []string{"credential", role, s.file(name)})
		return s.file(name)
	}
	admin, viewer := issue("admin", "leaver.json"), issue("viewer", "watcher.json")
	requireAccess(admin, true, reads...)
	requireAccess(viewer, true, []string{"status"})
	requireAccess(viewer, false, append(reads, []string{"drain", s.Machines[0].Name}, s.shipping(wire.New, "", firstKey))...)
	s.do("revoke", admin)
	s.do("revoke", "viewer", "watcher")
	s.do("revoke", s.file("node.json"))
	for range 2 { // the second time, after every server has restarted
		requireAccess(admin, false, append(reads, []string{"status"})...)
		requireAccess(viewer, false, []string{"status"})
		kill(s.Members()...)
		s.boot(s.Members()...)
		s.settle()
	}
	late := s.NewMember("node", "late")
	must.Pass(t, late.Start())
	t.Cleanup(late.Kill)
	time.Sleep(5 * time.Second)
	if listed := s.status().Machines; len(listed) != len(s.Machines) {
		t.Errorf("a revoked token let a machine join: %+v", listed)
	}
}
