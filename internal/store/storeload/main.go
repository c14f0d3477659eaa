// Storeload measures a store, whose servers it runs as processes on loopback,
// with TLS and fsync. The load is open: latency counts from when an operation was
// due, so a slow shard cannot hide by slowing its clients.
//
//	go run ./internal/store/storeload -rate 50000 -duration 10m -cpus 0-3
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/internal/store/manage"
)

type options struct {
	workload, beside, engine, fault, cpus, profile string
	rate, clients, size, cache, scans, shards      int
	duration, every, trim, keep, wake              time.Duration
	upkeep, save                                   string
	fill, replicas                                 int
	fair                                           bool
}

func main() {
	var o options
	flag.StringVar(&o.workload, "workload", "ledger",
		"ledger (a claim, then its answer), insert, overwrite, read, lone (one client reads as fast as it can), scan, hot (each client swaps one key, as fast as it can), "+
			"take (a transaction that takes from the same counter as all others) or booking (one with a claim, three takes and an insert)")
	flag.StringVar(&o.beside, "beside", "", "a second workload, at the same rate, of which only the CPU is counted")
	flag.StringVar(&o.engine, "engine", "embedded",
		"embedded, or postgres (two servers, a primary and a synchronous standby)")
	flag.StringVar(&o.fault, "fault", "", "kill or pause the serving server half-way")
	flag.IntVar(&o.fill, "fill", 0, "records to write before the run")
	flag.StringVar(&o.save, "save", "", "back the filled store up to this file, as for a trial to start from")
	flag.StringVar(&o.upkeep, "upkeep", "",
		"a list of add, remove, sweep, expire, catch-up, backup and evict, done in turn to the filled records after each second report; "+
			"evict keeps the files out of the page cache from then on; the run ends after the last, and a backup is then restored")
	flag.DurationVar(&o.wake, "wake", 0, "how long a pause lasts; by default, to the end")
	flag.StringVar(&o.cpus, "cpus", "", "CPUs for the servers, as for taskset; a slash begins the next shard's")
	flag.StringVar(&o.profile, "profile", "", "directory for the servers' CPU profiles")
	flag.IntVar(&o.rate, "rate", 50000, "operations a second")
	flag.IntVar(&o.clients, "clients", 16, "clients, each with its own connections")
	flag.IntVar(&o.shards, "shards", 1, "how many embedded shards to run")
	flag.IntVar(&o.replicas, "replicas", 3, "how many servers an embedded shard has")
	flag.IntVar(&o.scans, "scans", 1, "how many clients scan, in that workload")
	flag.IntVar(&o.size, "size", 200, "bytes in a value")
	flag.IntVar(&o.cache, "cache-mib", 256, "each embedded server's cache")
	flag.DurationVar(&o.duration, "duration", 30*time.Second, "length of the run")
	flag.DurationVar(&o.every, "every", 5*time.Second, "interval between reports")
	flag.DurationVar(&o.trim, "trim", time.Minute, "how long the ledger keeps an answer")
	flag.DurationVar(&o.keep, "keep", 5*time.Minute, "how long the ledger keeps a key")
	flag.BoolVar(&o.fair, "fair", true, "take turns on the hot key")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if os.Getenv(serverEnv) != "" {
		err = serve(ctx)
	} else {
		err = measure(ctx, o)
	}
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "storeload:", err)
		os.Exit(1)
	}
}

func measure(ctx context.Context, o options) (err error) {
	if o.rate < 1 || o.clients < 1 || o.size < 1 || o.every <= 0 {
		return errors.New("-rate, -clients, -size and -every must be positive")
	}
	if o.shards < 1 {
		return errors.New("-shards must be positive")
	}
	signals := map[string]syscall.Signal{"": 0, "kill": syscall.SIGKILL, "pause": syscall.SIGSTOP}
	fault, known := signals[o.fault]
	if !known {
		return fmt.Errorf("there is no fault %q", o.fault)
	}
	s := &shard{meter: meter{conns: map[syscall.RawConn]int64{}}}
	defer func() { err = errors.Join(err, s.close()) }()
	if err := s.start(ctx, o); err != nil {
		return err
	}
	l := &load{options: o}
	for range o.clients {
		client, err := s.client()
		if err != nil {
			return err
		}
		defer client.Close()
		l.stores = append(l.stores, client)
	}
	if err := l.fillTable(ctx, s); err != nil {
		return err
	}
	admin := l.stores[0].(*manage.Client)
	if fault != 0 {
		defer time.AfterFunc(o.duration/2, func() { s.signalServing(ctx, fault, o.wake) }).Stop()
	}
	loading, endLoad := context.WithCancel(ctx)
	defer endLoad()
	ended := make(chan error, 1)
	go func() {
		var both errgroup.Group
		if o.beside != "" {
			other := &load{options: o, stores: l.stores}
			other.workload = o.beside
			both.Go(func() error { return other.run(loading) })
		}
		ended <- errors.Join(l.run(loading), both.Wait())
	}()

	fmt.Println("    time      ops/s   p50 ms   p99 ms p99.9 ms   max ms errors  cores µs CPU/op switches/op packets/op max RSS MiB disk MiB")
	first := s.usage()
	var total histogram
	upkeep := newUpkeep(s, o, admin)
	last := first
	period := func(label string) {
		h, now := l.drain(), s.usage()
		total.add(h)
		report(label, h, last, now)
		last = now
	}
	for tick := time.Tick(o.every); ; {
		select {
		case <-tick:
			if !upkeep.running {
				period(time.Since(first.at).Round(time.Second).String())
				if upkeep.startIfDue(ctx) {
					endLoad()
				}
			}
		case name := <-upkeep.ended:
			upkeep.running = false
			period(name)
		case err := <-ended:
			if upkeep.running {
				period(<-upkeep.ended)
			}
			total.add(l.drain())
			report("all", &total, first, s.usage())
			if err == nil && s.backup != nil {
				err = s.restore(ctx, admin, o)
			}
			return errors.Join(err, upkeep.failed, l.checkTable(ctx))
		}
	}
}

func report(label string, h *histogram, from, to usage) {
	seconds, cpu := to.at.Sub(from.at).Seconds(), (to.cpu - from.cpu).Seconds()
	fmt.Printf("%8s %10.0f %8.1f %8.1f %8.1f %8.1f %6d %6.2f %9.1f %11.1f %10.2f %11d %8d\n", label, float64(h.count)/seconds,
		h.quantile(.5), h.quantile(.99), h.quantile(.999), h.quantile(1), h.errors,
		cpu/seconds, cpu*1e6/float64(h.count), float64(to.switches-from.switches)/float64(h.count),
		float64(to.packets-from.packets)/float64(h.count), to.resident>>20, to.disk>>20)
}
