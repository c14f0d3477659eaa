package metrics_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"

	"github.com/placewell/placewell/internal/trial/local"
)

// cluster is real servers, with the shop deployed.
type cluster struct {
	*testing.T
	*local.Cluster
	binary string
}

func (c cluster) ok(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c cluster) run(args ...string) []byte {
	c.Helper()
	out, err := c.Cluster.Run(c.Context(), args...)
	c.ok(err)
	return out
}

func (c cluster) send(method, url, key string) (int, string) {
	c.Helper()
	r, err := http.NewRequestWithContext(c.Context(), method, url, nil)
	c.ok(err)
	if key != "" {
		r.Header.Set("Idempotency-Key", key)
	}
	response, err := http.DefaultClient.Do(r)
	c.ok(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	c.ok(err)
	return response.StatusCode, string(body)
}

// sum adds up a series over members, and checks each page against Prometheus's rules.
func (c cluster) sum(series string, members ...*local.Member) (sum float64) {
	c.Helper()
	for _, m := range members {
		status, page := c.send(http.MethodGet, "http://"+m.Metrics+"/metrics", "")
		if problems, err := promlint.New(strings.NewReader(page)).Lint(); status != http.StatusOK || err != nil || len(problems) > 0 {
			c.Fatalf("%s: status %d, %v, %v\n%s", m.Name, status, err, problems, page)
		}
		for line := range strings.Lines(page) {
			if text, found := strings.CutPrefix(line, "placewell_"+series+" "); found {
				value, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
				c.ok(err)
				sum += value
			}
		}
	}
	return sum
}

func (c cluster) await(series string, want float64, members ...*local.Member) {
	c.Helper()
	for giveUp := time.Now().Add(time.Minute); c.sum(series, members...) != want; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(giveUp) {
			c.Fatalf("%s is %v, want %v", series, c.sum(series, members...), want)
		}
	}
}

func (c cluster) openDashboard() (url string) {
	cmd := exec.CommandContext(c.Context(), c.binary, "dashboard", "--credential", c.Credential())
	out, err := cmd.StdoutPipe()
	c.ok(err)
	c.ok(cmd.Start())
	c.Cleanup(func() { _ = cmd.Wait() }) // the test's context has killed it
	url, err = bufio.NewReader(out).ReadString('\n')
	c.ok(err)
	return strings.TrimSpace(url)
}

func (c cluster) expectPage(url string, wantStatus int, parts ...string) {
	c.Helper()
	status, page := c.send(http.MethodGet, url, "")
	if status != wantStatus || slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(page, part) }) {
		c.Errorf("%s gave %d, want %d with %q:\n%s", url, status, wantStatus, parts, page)
	}
}

func TestAnOperatorSeesTrafficAndFailures(t *testing.T) {
	dir := t.TempDir()
	if out, err := exec.Command("go", "build", "-o", dir, "../../../cmd/placewell", "../../../examples/shop").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	c := cluster{T: t, binary: filepath.Join(dir, "placewell")}
	var err error
	c.Cluster, err = local.Start(t.Context(), local.Options{Binary: c.binary, Machines: 2, Cores: 1, ModuleMemoryMiB: 100})
	c.ok(err)
	defer c.Close()
	c.run("deploy", filepath.Join(dir, "shop"))
	shard, node, dashboard := c.Shards[0], c.Machines[0], c.openDashboard()

	const orders, route = 10, `route="POST /orders/{item}"`
	c.await("admitting_version", 1, node)
	for i := range orders {
		c.send(http.MethodPost, node.Gateway+"/orders/tea?count=1", fmt.Sprint("order-", i))
	}
	c.send(http.MethodPost, node.Gateway+"/orders/tea?count=2", "order-0")
	c.expectPage(node.Gateway+"/metrics", http.StatusNotFound)
	c.expectPage("http://"+node.Metrics+"/debug/pprof/", http.StatusNotFound)
	c.await(`requests_total{outcome="done",`+route+`}`, orders, node)
	c.await(`requests_total{outcome="mismatch",`+route+`}`, 1, node)
	c.await(`request_duration_seconds_bucket{`+route+`,le="52.4288"}`, orders+1, node)
	c.await(`fleet_requests_total{outcome="done",`+route+`}`, orders, c.Managers...)
	c.await(`machines{state="up"}`, 2, c.Managers...)
	c.await(`module_replicas{module="inventory"}`, 2, c.Managers...)
	c.await("serving_version", 1, c.Managers...)
	c.await("replica_leading", 1, shard...)
	c.await("store_engine_up", 3, shard...)
	writes, left := c.sum(`store_operations_total{kind="write"}`, shard...), c.sum("lease_remaining_seconds", node)
	if writes < 3*orders || left <= 0 || left > 10 {
		t.Errorf("%v writes, and a lease of %v s", writes, left)
	}
	c.expectPage(dashboard, http.StatusOK, "version 1", "POST /orders/{item}", "1 mismatch", "?module=inventory", "2 of 2", "3 of 3")
	for target, function := range map[string]string{
		"program " + node.Name: "process.serveNode", "node " + node.Name: "node.Run",
		"manager": "manager.Run", "store " + shard[0].Address: "store.Run",
	} {
		if stacks := c.run(strings.Fields("profile --kind stacks -o - " + target)...); !bytes.Contains(stacks, []byte(function)) {
			t.Errorf("the stacks of %s lack %s", target, function)
		}
	}

	shard[2].Kill()
	c.await(fmt.Sprintf("replica_member_healthy{member=%q}", shard[0].Address), 1, shard[:2]...)
	c.await(fmt.Sprintf("replica_member_healthy{member=%q}", shard[2].Address), 0, shard[:2]...)
	c.expectPage(dashboard, http.StatusOK, "2 of 3", "unreachable")
	c.await("replica_healthy", 2, shard[:2]...)
	c.expectPage("http://"+shard[0].Metrics+"/health", http.StatusOK)
	c.expectPage("http://"+c.Managers[0].Metrics+"/health", http.StatusOK)
	shard[1].Kill()
	c.await("replica_has_leader", 0, shard[0])
	c.expectPage("http://"+shard[0].Metrics+"/health", http.StatusServiceUnavailable)

	c.Managers[0].Kill()
	c.expectPage(dashboard, http.StatusServiceUnavailable, "no manager leads", c.Managers[0].Address)
	c.await("manager_connected", 0, node)
	c.await("lease_remaining_seconds", 0, node)
	c.expectPage(node.Gateway+"/orders/tea", http.StatusServiceUnavailable)
	c.await(`requests_total{outcome="refused",route=""}`, 1, node)
}
