package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

const reportPort = 9999

// A report is what one host hands in, with an entry for each slice.
type report struct {
	Store     bool
	Usage     []usage
	Latencies [][len(mix)]histogram
}

type usage struct{ Busy, Stolen, Packets, Seconds, Ticks float64 }

func watchHost() []usage {
	device := ownInterface()
	all := make([]usage, sliceCount())
	for k := range all {
		time.Sleep(time.Until(measuredFrom(k)))
		a := readUsage(device)
		time.Sleep(time.Until(sliceStart(k + 1)))
		b := readUsage(device)
		all[k] = usage{b.Busy - a.Busy, b.Stolen - a.Stolen, b.Packets - a.Packets, b.Seconds - a.Seconds, b.Ticks - a.Ticks}
	}
	time.Sleep(time.Until(end()))
	return all
}

func ownInterface() string {
	own := must(net.ResolveIPAddr("ip4", hosts[*index])).IP
	for _, device := range must(net.Interfaces()) {
		for _, addr := range must(device.Addrs()) {
			if addr.(*net.IPNet).IP.Equal(own) {
				return device.Name
			}
		}
	}
	return "lo"
}

func readUsage(device string) usage {
	numbers := func(path, label string) (row []float64) {
		_, rest, _ := strings.Cut(string(must(os.ReadFile(path))), label)
		line, _, _ := strings.Cut(rest, "\n")
		for _, field := range strings.Fields(line) {
			row = append(row, must(strconv.ParseFloat(field, 64)))
		}
		return row
	}
	cpu, packets := numbers("/proc/stat", "cpu "), numbers("/proc/net/dev", device+":")
	busy := cpu[0] + cpu[1] + cpu[2] + cpu[5] + cpu[6] + cpu[7] // with stolen time, as in the trial's figures
	return usage{busy, cpu[7], packets[1] + packets[9], time.Since(start).Seconds(), busy + cpu[3] + cpu[4]}
}

func submit(r report) {
	url := fmt.Sprintf("http://%s:%d/", hosts[*storeHosts], reportPort)
	check(must(http.Post(url, "application/json", bytes.NewReader(must(json.Marshal(r))))).Body.Close()) //nolint:bodyclose // it is closed on this line
}

func collect() <-chan report {
	reports := make(chan report, len(hosts))
	collector := http.HandlerFunc(func(_ http.ResponseWriter, req *http.Request) {
		var r report
		check(json.NewDecoder(req.Body).Decode(&r))
		reports <- r
	})
	go func() { check(http.Serve(listenTCP(reportPort), collector)) }()
	return reports
}

func summarise(incoming <-chan report) {
	var reports []report
	for late := time.After(30 * time.Second); len(reports) < len(hosts) && late != nil; {
		select {
		case r := <-incoming:
			reports = append(reports, r)
		case <-late:
			late = nil
		}
	}
	fmt.Printf("%d machines, %d of %d hosts reported\n", machines(), len(reports), len(hosts))
	w := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(w, "design\tfailed\tbook p50\tp99\tp99 by turn\tquote p50\tp99\tpackets\tCPU us\tbusy %\tmost\tstolen\tbusiest store")
	for d := range designs {
		var turns []int
		for round := range *rounds {
			turns = append(turns, (round+1)*len(designs)+d)
		}
		var each []string
		for _, k := range turns {
			each = append(each, fmt.Sprintf("%.0f", pool(reports, book, k).quantile(0.99)))
		}
		failed := 0
		for route := range mix {
			failed += pool(reports, uint8(route), turns...)[failedBucket]
		}
		b, q := pool(reports, book, turns...), pool(reports, quote, turns...)
		fmt.Fprintf(w, "%s\t%d\t%.1f\t%.1f\t%s\t%.1f\t%.1f\t%s\n", designs[d].name, failed, b.quantile(0.5), b.quantile(0.99),
			strings.Join(each, ","), q.quantile(0.5), q.quantile(0.99), usageColumns(reports, turns, designs[d].load))
	}
	check(w.Flush())
	time.Sleep(time.Second) // the last host's report is still being answered
}

func usageColumns(reports []report, turns []int, load float64) string {
	var all usage
	most := map[bool]float64{}
	for _, r := range reports {
		if r.Usage == nil {
			continue
		}
		var busy, ticks float64
		for _, k := range turns {
			u := r.Usage[k]
			busy, ticks = busy+u.Busy, ticks+u.Ticks
			if !r.Store {
				all = usage{all.Busy + u.Busy, all.Stolen + u.Stolen, all.Packets + u.Packets, all.Seconds + u.Seconds, all.Ticks + u.Ticks}
			}
		}
		most[r.Store] = max(most[r.Store], 100*busy/ticks)
	}
	requests := all.Seconds * peakPerMachine * load * float64(*nodesPerHost)
	return fmt.Sprintf("%.1f\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f", all.Packets/requests, all.Busy*1e4/requests, 100*all.Busy/all.Ticks, most[false], 100*all.Stolen/all.Ticks, most[true])
}

func pool(reports []report, route uint8, turns ...int) histogram {
	sum := histogram{}
	for _, r := range reports {
		for _, k := range turns {
			if r.Latencies != nil {
				for bucket, n := range r.Latencies[k][route] {
					sum[bucket] += n
				}
			}
		}
	}
	return sum
}

// quantile is in milliseconds, and infinite if it falls among the requests that failed.
func (h histogram) quantile(q float64) float64 {
	total, seen := 0, 0
	for _, n := range h {
		total += n
	}
	for _, bucket := range slices.Sorted(maps.Keys(h)) {
		if seen += h[bucket]; float64(seen) >= q*float64(total) {
			return math.Pow(1.01, float64(bucket)+0.5) / 1e6
		}
	}
	return math.NaN()
}
