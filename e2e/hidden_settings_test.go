package e2e

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestNoFailureShowsASetting(t *testing.T) {
	t.Parallel()
	const password, hidden = "Zq7305918264", " cannot use [value of front.Password]"
	c := startEmpty(t, local.Options{Machines: 1})
	must.Eventually(t, "the machine is up", func() bool { return len(c.status().Machines) == 1 })
	deployment := func(fatal string) []string {
		file := filepath.Join(t.TempDir(), "settings.toml")
		must.Pass(t, os.WriteFile(file, []byte("[front]\nPassword = '"+password+"'\nFatal = '"+fatal+"'"), 0o600))
		return []string{"deploy", must.Get(filepath.Abs("indiscreet")), "--config", file, "--judge-for", "0"}
	}
	c.ok(deployment("")...)
	post := func(how string) string {
		return send(fresh, http.MethodPost, c.Machines[0].Gateway+"/"+how, idHeader, "id-"+how).body
	}

	shown := post("fail") + post("panic") + post("call")
	contains(t, shown, "fail"+hidden, "panic"+hidden)
	contains(t, post("answer"), password) // What a handler writes is its own.
	for _, how := range []string{"fail", "panic", "call", "answer"} {
		c.awaitOutput("why id-"+how, how+hidden)
		shown += c.ok("why", "id-"+how)
	}
	post("task")
	c.awaitOutput("logs", "a task failed")
	task := regexp.MustCompile(`a task failed.* request_id=(\S+)`).FindStringSubmatch(c.ok("logs"))[1]
	c.awaitOutput("why "+task, "task"+hidden)
	shown += c.ok("why", task)
	c.awaitOutput("status", "job"+hidden)
	post("crash")
	c.awaitOutput("logs", "exit status 2: panic: crash"+hidden, "fail"+hidden, "call"+hidden, "task"+hidden, "job"+hidden)
	shown += c.ok("why") + c.ok("logs") + c.ok("status", "--json") + string(must.Have(os.ReadFile(c.Machines[0].Log))(t))

	// The program's own line stays in its log, but not where the runtime quotes it.
	shown += c.fails(deployment("validate")...) + c.fails(deployment("open")...) + c.ok("history", "--json")
	contains(t, shown, "checking [value of front.*]", "opening [value of front.Password]")
	for line := range strings.Lines(shown) {
		if strings.Contains(line, password) {
			t.Errorf("it shows: %s", line)
		}
	}
}
