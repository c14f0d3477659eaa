// Package peer holds what the programs that Placewell is compared with share.
// Each runs the same method bodies as the trial's Placewell program.
package peer

import (
	"context"
	"log"
	"net/http"
	"os"
	"sync"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/wiring"
	"github.com/placewell/placewell/internal/trial/workload"
)

// WorkloadEnv names the file that a peer runs. It must have no state.
const WorkloadEnv = "BENCH_WORKLOAD"

// Program is a workload's methods in one process.
type Program struct {
	*workload.Workload
	// Bodies has the order of Methods.
	Bodies []*synth.Method

	replicas sync.Map // *workload.Module to func() *synth.Replica
}

// Load reads the workload, or exits. With a nil link, calls are direct.
func Load(link func(w *workload.Workload, to *workload.Method) wiring.Send) *Program {
	w, err := workload.Load(os.Getenv(WorkloadEnv))
	if err != nil {
		log.Fatal(err)
	}
	var f wiring.Framework
	if link != nil {
		f.Link = func(to *workload.Method) wiring.Send { return link(w, to) }
	}
	return &Program{Workload: w, Bodies: wiring.Methods(w, &synth.Build{Label: check.FirstBuild}, f)}
}

// Open has this process hold a module's memory, once. It skips the start-up wait.
func (p *Program) Open(m *workload.Module) {
	open, _ := p.replicas.LoadOrStore(m, sync.OnceValue(func() *synth.Replica {
		r, _ := synth.Open(context.Background(), int(m.MemoryMiB*(1<<20)), 0) // only the wait can fail
		return r
	}))
	open.(func() *synth.Replica)()
}

// Handler serves every route. Clients send a process only those whose entry it runs.
func (p *Program) Handler() http.Handler {
	mux := http.NewServeMux()
	for _, route := range p.Routes {
		entry := p.Bodies[route.Method.Index]
		mux.HandleFunc("GET /r/"+route.Name, func(w http.ResponseWriter, r *http.Request) {
			if err := entry.Answer(w, r); err != nil {
				http.Error(w, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	return mux
}
