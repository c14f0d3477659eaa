package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/base/sleep"
	"github.com/placewell/placewell/internal/gateway"
	"github.com/placewell/placewell/internal/trial/local"
)

// watch samples the cluster's memory and CPU and the gateways' health, until stop is called.
func (r *result) watch(ctx context.Context, origin time.Time, gateways []string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	wg.Go(func() {
		for _, before := sampleCluster(); sleep.For(ctx, 250*time.Millisecond); {
			rss, used := sampleCluster()
			if rss == 0 {
				continue // the clients have used up this process's descriptors
			}
			r.mu.Lock()
			s := r.second(time.Since(origin))
			r.peakRSS, s.cpu, before = max(r.peakRSS, rss), s.cpu.plus(used, 1).plus(before, -1), used
			r.mu.Unlock()
			for _, url := range gateways {
				if unleased(ctx, url) {
					r.unleased++
				}
			}
		}
	})
	return func() { cancel(); wg.Wait() }
}

// usage is the CPU seconds of each role, and last of the program's processes.
type usage [len(roles) + 1]float64

var roles = [...]string{"node", "store", "manager"}

func (u usage) plus(other usage, times float64) usage {
	for i := range u {
		u[i] += times * other[i]
	}
	return u
}

// String gives shares, which change less than rates do with the host's speed.
func (u usage) String() string {
	percent := 100 / max(u[0]+u[1]+u[2]+u[3], 0.01)
	return fmt.Sprintf("%.0f%% program, %.0f%% nodes, %.0f%% store, %.0f%% managers", u[3]*percent, u[0]*percent, u[1]*percent, u[2]*percent)
}

func sampleCluster() (rss int, cpu usage) {
	for _, pid := range local.Tree(os.Getpid())[1:] {
		process, err := procfs.NewProc(pid)
		if err != nil {
			continue
		}
		stat, _ := process.Stat() // both are empty if it has just exited
		args, _ := process.CmdLine()
		role := len(roles)
		if len(args) > 1 && slices.Contains(roles[:], args[1]) {
			role = slices.Index(roles[:], args[1])
		}
		rss += stat.ResidentMemory()
		cpu[role] += stat.CPUTime()
	}
	return rss, cpu
}

// unleased reports whether a gateway says that it admits nothing.
func unleased(ctx context.Context, url string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+gateway.HealthPath, nil)
	if err != nil {
		return false
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return false
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusServiceUnavailable
}
