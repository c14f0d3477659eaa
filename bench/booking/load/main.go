// Load offers Poisson arrivals at rising rates, times each booking from when it was due,
// and then checks refusals, replays and the invariants. Run it in the system's network namespace.
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/placewell/placewell/bench/booking/job"
)

var (
	from   = flag.Float64("from", 500, "the first rate")
	factor = flag.Float64("factor", 1.1, "from one rate to the next")
	length = flag.Duration("step", 4*time.Second, "how long each rate is offered")
	steps  = flag.Int("steps", 30, "the most rates to try")
	hot    = flag.Float64("zipf", 0.99, "the skew, or 0 for none")

	cdf   = make([]float64, job.Sailings)
	idle  = make(chan *conn, 4096)
	slots = make(chan bool, 4096)

	booked, unanswered atomic.Int64
	// failures has the text of each error that has been printed.
	failures sync.Map
)

type conn struct {
	net.Conn
	r *bufio.Reader
}

func sailing() int32 {
	rank, _ := slices.BinarySearch(cdf, rand.Float64()*cdf[len(cdf)-1])
	return int32((rank+1)*611953%job.Sailings + 1) // so that an id says nothing of its popularity
}

func order() job.Order {
	a, b := sailing(), sailing()
	for a == b {
		b = sailing()
	}
	return job.Order{Key: fmt.Sprintf("%016x%016x", rand.Uint64(), rand.Uint64()), A: min(a, b), B: max(a, b), Account: 1 + rand.Int32N(job.Accounts)}
}

// post returns the answer, or "" after any error.
func post(o job.Order) string {
	slots <- true
	defer func() { <-slots }()
	var c *conn
	select {
	case c = <-idle:
	default:
		raw, err := net.Dial("tcp", job.Addr)
		if err != nil {
			return ""
		}
		c = &conn{raw, bufio.NewReader(raw)}
	}
	job.Check(c.SetDeadline(time.Now().Add(30 * time.Second)))
	body := fmt.Sprintf(`{"Key":"","A":%d,"B":%d,"Account":%d}`, o.A, o.B, o.Account)
	fmt.Fprintf(c, "POST /book HTTP/1.1\r\nHost: %s\r\nIdempotency-Key: %s\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
		job.Addr, o.Key, len(body), body)
	response, err := http.ReadResponse(c.r, nil)
	if err != nil {
		unanswered.Add(1)
		c.Close()
		return ""
	}
	answer, err := io.ReadAll(response.Body)
	response.Body.Close()
	if err != nil || response.StatusCode != http.StatusOK && response.StatusCode != http.StatusGone {
		if _, shown := failures.LoadOrStore(string(answer), true); !shown {
			fmt.Printf("a booking was told %s: %q\n", response.Status, answer)
		}
		c.Close()
		return ""
	}
	idle <- c
	return strings.Trim(string(answer), "\"\n")
}

func get[T any](path string) (v T) {
	response, err := http.Get("http://" + job.Addr + path)
	job.Check(err)
	defer response.Body.Close()
	job.Check(json.NewDecoder(response.Body).Decode(&v))
	return v
}

// drain waits for the confirmations.
func drain() time.Duration {
	start := time.Now()
	for get[int64]("/done") < booked.Load() && time.Since(start) < 20*time.Second {
		time.Sleep(20 * time.Millisecond)
	}
	return time.Since(start)
}

// cpu returns the seconds used by the other processes of this network namespace, and by this one.
func cpu() (system, self float64) {
	ours, _ := os.Readlink("/proc/self/ns/net")
	for _, dir := range job.Must(filepath.Glob("/proc/[0-9]*")) {
		if ns, _ := os.Readlink(dir + "/ns/net"); ns != ours {
			continue
		}
		stat, err := os.ReadFile(dir + "/stat")
		if err != nil {
			continue
		}
		sum := &system
		if filepath.Base(dir) == strconv.Itoa(os.Getpid()) {
			sum = &self
		}
		for _, ticks := range strings.Fields(string(stat[strings.LastIndex(string(stat), ")"):]))[12:16] {
			*sum += job.Must(strconv.ParseFloat(ticks, 64)) / 100
		}
	}
	return system, self
}

// probe prints what a synced 4 KiB write takes now, since other jobs may share the disk.
func probe() {
	file := job.Must(os.Create("probe"))
	defer file.Close()
	times := make([]float64, 200)
	for i := range times {
		start := time.Now()
		job.Must(file.WriteAt(make([]byte, 4096), 0))
		job.Check(file.Sync())
		times[i] = time.Since(start).Seconds() * 1000
	}
	slices.Sort(times)
	fmt.Printf("fsync p50 %.2f p99 %.2f\n", times[100], times[198])
}

// offer returns the p99 in ms, which is infinite if a booking failed or the tasks fell a second behind.
func offer(label string, rate float64) float64 {
	var wg sync.WaitGroup
	var failed atomic.Int64
	times := make([]float64, int(rate*length.Seconds()))
	system0, self0 := cpu()
	start := time.Now()
	due := start
	for i := range times {
		due = due.Add(time.Duration(rand.ExpFloat64() / rate * 1e9))
		time.Sleep(time.Until(due))
		if label == "light" {
			due = time.Now() // leave out the timer's lateness
		}
		o, due := order(), due
		wg.Go(func() {
			if post(o) == job.Booked(o.Key) {
				booked.Add(1)
			} else {
				failed.Add(1)
			}
			times[i] = time.Since(due).Seconds() * 1000
		})
	}
	wg.Wait()
	took, lag := time.Since(start), drain()
	system, self := cpu()
	slices.Sort(times)
	n := len(times)
	fmt.Printf("%-5s rate %.0f got %.0f p50 %.1f p99 %.1f failed %d task_lag_s %.2f cpu_us %.0f cores %.2f load_cores %.2f\n", label, rate,
		float64(n)/took.Seconds(), times[n/2], times[n*99/100], failed.Load(), lag.Seconds(),
		(system-system0)*1e6/float64(n), (system-system0)/(took+lag).Seconds(), (self-self0)/took.Seconds())
	if failed.Load() > 0 || lag > time.Second {
		return math.Inf(1)
	}
	return times[n*99/100]
}

// check sends 40 orders twice each, for a sailing that has room for 10. It then reports whether the invariants hold.
func check() bool {
	var wg sync.WaitGroup
	var taken, wrong atomic.Int64
	for range 40 {
		o := order()
		o.A = 0
		wg.Go(func() {
			answer := post(o)
			if answer == job.Booked(o.Key) {
				taken.Add(1)
			}
			if answer == "" || post(o) != answer {
				wrong.Add(1)
			}
		})
	}
	wg.Wait()
	n := booked.Add(taken.Load())
	drain()
	time.Sleep(500 * time.Millisecond)
	t := get[job.Totals]("/totals")
	// A booking that got no answer may have been made.
	made := t.Bookings
	whole := t == job.Totals{Units: 2 * made, Debited: job.Price * made, Bookings: made, Confirmed: made}
	ok := whole && made >= n && made <= n+unanswered.Load() && taken.Load() == 10 && wrong.Load() == 0
	fmt.Printf("check ok=%v: answered %d, stored %+v, %d of 40 took the last 10 units, %d wrong replays\n",
		ok, n, t, taken.Load(), wrong.Load())
	return ok
}

// search returns the highest rate with a p99 under 200 ms. If the first is too high, as on a slow disk, it starts lower.
func search() (best float64) {
	for i, rate, misses := 0, *from, 0; i < *steps && misses < 2; i++ {
		switch {
		case offer("step", rate) < 200:
			best, misses = rate, 0
		case best == 0:
			rate /= 2
		default:
			misses++
		}
		rate *= *factor
	}
	return best
}

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	sum := 0.0
	for i := range cdf {
		sum += math.Pow(float64(i+1), -*hot)
		cdf[i] = sum
	}
	probe()
	offer("warm", *from)
	offer("light", 20)
	best := search()
	if !check() {
		os.Exit(1)
	}
	probe()
	fmt.Printf("best %.0f\n", best)
}
