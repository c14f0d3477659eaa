package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/trial/local"
)

// A figure has grown if its median in the last third of the rounds is over that of the middle third by this share, and by one of its units.
const tolerance = 0.1

type figure struct {
	name  string
	value float64
}

// A round has the same figures, in the same order, as every other.
type round []figure

// measure adds up what the members of each role use. It skips the processes and files that vanish while it looks.
func measure(c *local.Cluster, latencies []time.Duration) round {
	var p99 time.Duration
	if len(latencies) > 0 {
		slices.Sort(latencies)
		p99 = latencies[len(latencies)*99/100]
	}
	return slices.Concat(
		round{{"p99 ms", p99.Seconds() * 1000}},
		usage("manager", c.Managers), usage("store", slices.Concat(c.Shards...)), usage("node", c.Machines),
	)
}

func usage(role string, members []*local.Member) round {
	var memory, disk, files float64
	for _, member := range members {
		for _, pid := range local.Tree(member.PID()) {
			if process, err := procfs.NewProc(pid); err == nil {
				status, _ := process.NewStatus()
				open, _ := process.FileDescriptorsLen()
				memory += float64(status.RssAnon)
				files += float64(open)
			}
		}
		disk += sizeOf(member.Dir)
	}
	return round{{role + " memory MiB", memory / (1 << 20)}, {role + " disk MiB", disk / (1 << 20)}, {role + " files", files}}
}

func sizeOf(dir string) (bytes float64) {
	_ = filepath.Walk(dir, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			bytes += float64(info.Size())
		}
		return nil
	})
	return bytes
}

func (r round) print(at time.Duration, heading bool) {
	names, values := fmt.Sprintf("%8s", "time"), fmt.Sprintf("%8v", at.Round(time.Second))
	for _, f := range r {
		names += "  " + f.name
		values += fmt.Sprintf("  %*.0f", len(f.name), f.value)
	}
	if heading {
		fmt.Println(names)
	}
	fmt.Println(values)
}

func median(rounds []round, figure int) float64 {
	var values []float64
	for _, r := range rounds {
		values = append(values, r[figure].value)
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// judge prints a verdict on each figure, and fails if any has grown.
func judge(w io.Writer, rounds []round) (grown error) {
	if len(rounds) < leastRounds {
		return fmt.Errorf("%d rounds are too few for a verdict", len(rounds))
	}
	third := len(rounds) / 3
	last := len(rounds) - third
	fmt.Fprintf(w, "\n%-20s %12s %12s\n", fmt.Sprint(len(rounds), " rollouts"), "middle third", "last third")
	for i, f := range rounds[0] {
		before, after, verdict := median(rounds[last-third:last], i), median(rounds[last:], i), "flat"
		if after > before*(1+tolerance)+1 {
			verdict, grown = "GROWS", errors.Join(grown, fmt.Errorf("%s has grown", f.name))
		}
		fmt.Fprintf(w, "%-20s %12.1f %12.1f  %s\n", f.name, before, after, verdict)
	}
	return grown
}
