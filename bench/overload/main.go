// Overload pushes a running cluster past its capacity, and checks that it keeps working and recovers.
// It finds the best rate, and then for each run holds 70% of that, sets off a trigger for 10 s,
// and goes on at 70%. `bench/rig/rig --triggers` runs it, and journal/overload-connections.md has its figures.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/trial/workload"
)

const (
	usualLoad                  = 0.7
	leastGoodput, mostRecovery = 0.8, 3 * time.Second
)

var before, triggered, after = 3 * time.Second, 10 * time.Second, 10 * time.Second

// thefts are the triggers that take CPU from the machines, at a load.
var thefts = map[string]struct {
	take, every time.Duration
	load        float64
}{
	"half":   {2 * time.Millisecond, 4 * time.Millisecond, usualLoad},
	"stalls": {60 * time.Millisecond, 500 * time.Millisecond, 0.6},
}

var (
	file     = flag.String("workload", "", "the workload `file` that the cluster runs; its first mix is used")
	gateways = flag.String("gateways", "", "the gateways' URLs, with commas between")
	steal    = flag.String("steal", "", "while this `file` exists, the machines lose their CPU for its first number of seconds in every second number")
	refusals = flag.Float64("refusals", math.Inf(1), "how many refusals the machines' CPU could give in a second, if it did nothing else")
	warmUp   = flag.Duration("warm-up", 25*time.Second, "how long the cluster is given to settle on a layout")
	fixed    = flag.Float64("best", 0, "take this for the best `rate`, so that runs can be compared; by default it is measured")
	verbose  = flag.Bool("v", false, "print each second")
)

func main() {
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, `usage: overload FLAGS CLIENTS:TRIGGER...
CLIENTS is impatient (net/http, which gives up after 1 s and then tries twice more), retrying (the same, and
after a refusal's Retry-After too), or trial (the trial's own). TRIGGER is a multiple of the best rate, half (of the CPU),
or stalls (of 60 ms, twice a second; the cluster can hold that, so nothing may be refused).
A multiple may be followed by :ROUTE or :customer. All that is beyond the usual load is then a crowd on that route, or from one
customer, and what is judged is the service that the other customers get on the critical routes.
`)
		flag.PrintDefaults()
	}
	flag.DurationVar(&before, "before", before, "how long the usual load is held before a trigger")
	flag.DurationVar(&triggered, "for", triggered, "how long a trigger lasts")
	flag.DurationVar(&after, "after", after, "how long the usual load is held after it")
	flag.Parse()
	debug.SetGCPercent(400) // the clients' own collections would count as latency
	if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	w, err := workload.Load(*file)
	if err != nil {
		return err
	}
	urls := strings.Split(*gateways, ",")
	closedRate(ctx, urls, w, 16, *warmUp)
	best := *fixed
	if best == 0 {
		best = closedRate(ctx, urls, w, 128, 6*time.Second)
	}
	if best == 0 {
		return errors.New("no request was answered")
	}
	fmt.Printf("The best rate is %.0f requests/s.\n", best)
	var missed []string
	for i, name := range flag.Args() {
		for range 20 { // the cluster may not have recovered from the last run
			if closedRate(ctx, urls, w, 64, 1500*time.Millisecond) > best/2 {
				break
			}
		}
		r, err := runOne(ctx, urls, *w, best, name, "run"+strconv.Itoa(i))
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if *verbose {
			r.printSeconds()
		}
		fmt.Printf("%-15s %v\n", name, r)
		if !r.meetsGoals() {
			missed = append(missed, name)
		}
	}
	if len(missed) > 0 {
		return fmt.Errorf("a goal was missed in %s", strings.Join(missed, ", "))
	}
	return nil
}

// runOne sends the three phases of one run. Id starts its requests' IDs.
func runOne(ctx context.Context, urls []string, w workload.Workload, best float64, name, id string) (*result, error) {
	clients, trigger, _ := strings.Cut(name, ":")
	trigger, crowd, _ := strings.Cut(trigger, ":")
	send, ok := senders[clients]
	if !ok {
		return nil, fmt.Errorf("there are no clients named %q", clients)
	}
	r, load := &result{seconds: map[int]*second{}, speed: 1}, usualLoad
	if theft, ok := thefts[trigger]; ok {
		r.speed = 1 - theft.take.Seconds()/theft.every.Seconds()
		load = min(load, theft.load)
		if err := os.WriteFile(*steal+".next", fmt.Appendln(nil, theft.take.Seconds(), theft.every.Seconds()), 0o600); err != nil {
			return nil, fmt.Errorf("-steal: %w", err)
		}
		// The directory has just been written to, so these do not fail.
		time.AfterFunc(before, func() { _ = os.Rename(*steal+".next", *steal) })
		time.AfterFunc(before+triggered, func() { _ = os.Remove(*steal) })
	} else {
		var err error
		if load, err = strconv.ParseFloat(trigger, 64); err != nil || load <= 0 {
			return nil, fmt.Errorf("%q is no trigger", trigger)
		}
	}
	// The CPU goes to answers, and to one refusal for each request that gets none.
	cost := best / *refusals
	r.holdable = load <= usualLoad*r.speed
	r.best, r.possible = best, best*min(load, (r.speed-load*cost)/(1-cost))
	if r.possible <= 0 {
		return nil, errors.New("refusals alone would take all of the machines' CPU; use the rig's --haproxy, or a lower --packet-us")
	}
	mix := w.Traffic.Phases[0].Mix
	w.Traffic.Phases = []workload.Phase{
		{Seconds: before.Seconds(), Load: usualLoad, Mix: mix},
		{Seconds: triggered.Seconds(), Load: load, Mix: mix},
		{Seconds: after.Seconds(), Load: usualLoad, Mix: mix},
	}
	if crowd != "" {
		return r, sendWithCrowd(ctx, urls, w, clients, crowd, id, r)
	}
	return r, send(ctx, urls, &w, best, id, r.add)
}
