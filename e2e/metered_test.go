package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

func TestAProgramsMetricsStandBesideTheRuntimes(t *testing.T) {
	t.Parallel()
	c := startEmpty(t, local.Options{Machines: 1})
	c.ok("deploy", must.Get(filepath.Abs("metered")))
	node := c.Machines[0]
	page := func() string { return send(http.DefaultClient, http.MethodGet, "http://"+node.Metrics+"/metrics").body }
	for i, fault := range []string{"panic", "hang", "garbage", "prefix", "huge", "status"} {
		send(retrying, http.MethodPost, node.Gateway+"/order/"+fault)
		contains(t, page(), "placewell_admitting_version 1\n", fmt.Sprintf("placewell_program_scrape_failures_total %d\n", i+1))
	}
	send(retrying, http.MethodPost, node.Gateway+"/order/none")
	series := regexp.MustCompile(`orders_total\{placewell_process="[^"]+",placewell_version="1"\} 7\n`)
	must.Eventually(t, "the program's counter is on the page", func() bool { return series.MatchString(page()) })
}
