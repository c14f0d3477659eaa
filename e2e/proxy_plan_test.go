package e2e

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

var greetingsDone = regexp.MustCompile(`(?m)^placewell_requests_total\{.*/greet.*`)

// followedHAProxy starts HAProxy and `placewell haproxy`, and returns the proxy's URL, at which the first gateway serves meanwhile.
func followedHAProxy(t *testing.T, c cluster) string {
	path, address := configure(t, "haproxy.cfg", slices.Repeat(c.Gateways()[:1], 3))
	socket := filepath.Join(shortDir(t), "master")
	master := exec.Command(needProgram(t, "haproxy"), "-W", "-db", "-n", "200", "-S", socket, "-f", path)
	background(t, master)
	t.Cleanup(func() { _ = syscall.Kill(-master.Process.Pid, syscall.SIGKILL) }) // its workers too
	must.Eventually(t, "HAProxy listens", func() bool { return listening(address) })
	viewer := operator{t, t.TempDir(), filepath.Join(c.Dir, "viewer.json")}
	background(t, viewer.command(t.Context(), "haproxy", path, "--socket", socket))
	return "http://" + address
}

// The clients never retry.
func TestHAProxyIsKeptToThePlan(t *testing.T) {
	t.Parallel()
	c := start(t, local.Options{Machines: 3})
	contains(t, c.fails("haproxy", must.Get(filepath.Abs("../deploy/nginx.conf"))), "start from deploy/haproxy.cfg")
	url := followedHAProxy(t, c)
	finish := load(t, &http.Client{Transport: new(http.Transport)}, always(url))

	machines := slices.Clone(c.Machines)
	counts := func() (each []string) {
		for _, m := range machines {
			each = append(each, strings.Join(greetingsDone.FindAllString(send(fresh, http.MethodGet, "http://"+m.Metrics+"/metrics").body, -1), ""))
		}
		return each
	}
	await := func(what string, want ...bool) {
		must.Eventually(t, what, func() bool {
			before, got := counts(), []bool{}
			for range 24 {
				expect(t, url+"/greet", "one")
			}
			for i, after := range counts() {
				got = append(got, after != before[i])
			}
			return slices.Equal(got, want)
		})
	}
	await("the route goes to every machine", true, true, true)
	machines = append(machines, c.addNode("late", "late"))
	await("a new machine gets the route", true, true, true, true)
	c.ok("drain", machines[2].Name)
	await("the route goes only to the machines that run it", true, true, false, true)
	c.ok("drain", machines[1].Name)
	c.ok("drain", "late")
	await("the route goes to the one machine that runs it", true, false, false, false)
	finish()
}
