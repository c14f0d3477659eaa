package node

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/internal/base/metrics"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/cluster/scrape"
)

// scrapePatience is the longest that a process can hold up its node's metrics.
const scrapePatience = 2 * time.Second

// programMetrics gathers the program's own metrics from this machine's processes.
type programMetrics struct {
	node     *node
	failures atomic.Int64
}

func (n *node) addProgramMetrics(registry *metrics.Registry) {
	m := &programMetrics{node: n}
	registry.SetForeign(m.fetch)
	registry.Add(func(p metrics.Page) {
		p.Counter("program_scrape_failures_total", "Times that a process's own metrics were left out.", float64(m.failures.Load()))
	})
}

// fetch asks every process that runs a module. The newest version's pages come first.
func (m *programMetrics) fetch() []metrics.Foreign {
	ctx, cancel := context.WithTimeout(context.Background(), scrapePatience)
	defer cancel()
	var fetches sync.WaitGroup
	var byVersion [][]metrics.Foreign
	versions := slices.SortedFunc(slices.Values(m.node.status().Versions), func(a, b control.VersionStatus) int { return cmp.Compare(b.Version, a.Version) })
	for _, v := range versions {
		pages := make([]metrics.Foreign, len(v.Processes))
		byVersion = append(byVersion, pages)
		for i, process := range v.Processes {
			if process.HasMetrics && len(process.Running) > 0 && !process.Asleep {
				fetches.Go(func() { pages[i] = m.pageOf(ctx, v.Version, process) })
			}
		}
	}
	fetches.Wait()
	return slices.Concat(byVersion...)
}

func (m *programMetrics) pageOf(ctx context.Context, version control.Version, process control.ProcessStatus) (page metrics.Foreign) {
	text, err := scrape.Fetch(ctx, m.node.dialer, process)
	if err == nil {
		page, err = metrics.ParseForeign(text, "version", strconv.FormatUint(version, 10), "process", process.Slot)
	}
	if err != nil {
		m.failures.Add(1)
		slog.Warn("leaving out the program's metrics", "version", version, "process", process.Slot, "cause", err)
	}
	return page
}
