package e2e

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestALabelAndACredentialHeaderReachTheCluster(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{})
	picky, plain := must.Get(filepath.Abs("picky")), c.Machines[0]
	must.Eventually(t, "the plain machine is up", func() bool { return c.status().machine(plain.Name).State == "up" })
	contains(t, c.fails("deploy", picky, "--dry-run"), "gpu")

	c.addNode("labelled", "labelled", "--label", "ssd,gpu")
	must.Eventually(t, "the labelled machine is up", func() bool { return c.status().machine("labelled").State == "up" })
	c.ok("deploy", picky)
	if s := c.status(); len(s.machine(plain.Name).Processes) != 0 || len(s.machine("labelled").Processes) != 1 {
		t.Errorf("only the labelled machine should run it: %+v", s.Machines)
	}

	as := func(tenant string) answer {
		return send(fresh, http.MethodPost, plain.Gateway, "Idempotency-Key", "k", "X-Tenant", tenant)
	}
	if first, other, retry := as("a"), as("b"), as("a"); first.body != "1" || other.outcome != "mismatch" || retry.body != "1" {
		t.Errorf("the first got %v, another tenant %v, and the retry %v", first, other, retry)
	}
}
