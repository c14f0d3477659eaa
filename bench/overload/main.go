// Overload measures a cluster of real processes past its capacity. It finds the
// best rate, and then sends the workload's phases with that rate as load 1.
// journal/overload.md has its figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/placewell/placewell/bench/system"
	"github.com/placewell/placewell/internal/trial/load"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

var (
	source   = flag.String("source", ".", "the bench `directory` of the checkout to measure")
	file     = flag.String("workload", "../workloads/overload.json", "a workload `file` of three phases: before, overload, after")
	cores    = flag.Int("cores", 2, "cores for the whole cluster")
	machines = flag.Int("machines", 2, "machines, which share those cores")
	times    = flag.Float64("load", 0, "the load of the second phase, in place of the file's")
	cpu      = flag.Float64("cpu", 1, "multiplies the methods' CPU time; retrying clients need descriptors for 11 s of the best rate")
	retry    = flag.Bool("retry", false, "retry a refusal for 10 s, as the trial's clients do")
	count    = flag.Bool("count", false, "with -retry, say in a header how often a request has been tried, as the Go client does")
	verbose  = flag.Bool("v", false, "print each second")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	w, err := workload.Load(*file)
	if err != nil {
		return err
	}
	if len(w.Traffic.Phases) != 3 {
		return errors.New("the workload must have three phases")
	}
	if *times > 0 {
		w.Traffic.Phases[1].Load = *times
	}
	for _, method := range w.Methods {
		method.CPUMicros *= *cpu
	}
	host := system.Host{GOGC: 100}
	if host.Source, err = filepath.Abs(*source); err != nil {
		return err
	}
	if err := host.Divide(ctx, *cores); err != nil {
		return err
	}
	debug.SetGCPercent(400) // the clients' own collections would count as latency
	var remove func()
	if host.Dir, remove, err = local.TempDir("overload-"); err != nil {
		return err
	}
	defer remove()
	s, err := host.Start(ctx, w, system.Placewell(*machines))
	if err != nil {
		return err
	}
	defer s.Close()
	client, err := load.NewClient(s.Gateways[0])
	if err != nil {
		return err
	}
	defer client.Close()

	best := bestRate(ctx, s.Gateways[0], w)
	if best == 0 {
		return errors.New("no request was answered")
	}
	if *verbose {
		fmt.Printf("load 1 is %.0f requests/s\n", best)
	}
	result := newResult(w, best)
	client.Origin, client.Once, client.CountsRetries = time.Now(), !*retry, *count
	stopWatching := result.watch(ctx, client.Origin, s.Gateways[0])
	err = client.Send(ctx, w, load.Traffic{Rate: best, Seed: 1, Run: "phases"}, result.add)
	stopWatching()
	if *verbose {
		result.printSeconds()
	}
	fmt.Println(result)
	return errors.Join(err, ctx.Err())
}
