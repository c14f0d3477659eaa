package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// A budget is what one request may cost. The allocations are those of the program's processes, since
// package gateway tests its own. The system calls are the gateway's too.
type budget struct {
	path                     string
	keyed                    bool
	allocations, systemCalls int
}

// On a real machine each wake-up starts with cold caches, so a request's cost goes by these counts,
// and no benchmark on one host shows that. Read journal/least-path.md before raising one.
var budgets = []budget{
	// Three sockets are each written once and read twice: the client's, and both ends of the one to the process.
	{path: "/nothing", allocations: 10, systemCalls: 9},
	// A datagram takes one call to send, and one to receive.
	{path: "/nothing", keyed: true, allocations: 11, systemCalls: 13},
	{path: "/call", allocations: 13, systemCalls: 13},
	{path: "/write", allocations: 20, systemCalls: 11},
}

const (
	budgetRequests = 51
	// These calls go by the clock or by the host's load, and not by the request.
	uncountedCalls = "futex,epoll_pwait,nanosleep,sched_yield,getpid,tgkill,rt_sigreturn,clock_gettime,getsockopt,setsockopt,close"
)

// Reports, pings and a busy host only add to a count. So each is measured until a third of the
// requests are within the budget, which never happens if a change has made every request dearer.
func TestARequestACallAndAWriteKeepToTheirBudgets(t *testing.T) {
	t.Parallel()
	needProgram(t, "strace")
	program := filepath.Join(t.TempDir(), "thrifty")
	if out, err := exec.Command("go", "build", "-o", program, "./thrifty").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	c := startEmpty(t, local.Options{Managers: 1, Machines: 1, NodeFlags: []string{"--label", "near"}})
	near, far := c.Machines[0], c.addNode("far", "far", "--label", "far")
	must.Eventually(t, "both machines are up", func() bool { return len(c.status().Machines) == 2 })
	c.ok("deploy", program)
	for _, b := range budgets {
		within := func(what string, limit int, measure func() []int) {
			must.Eventually(t, fmt.Sprintf("the %s are within %+v", what, b), func() bool {
				counts := measure()
				slices.Sort(counts)
				usual := counts[len(counts)/3]
				t.Logf("%+v: %d %s", b, usual, what)
				return 0 < usual && usual <= limit
			})
		}
		within("allocations", b.allocations, func() []int { return b.countAllocations(t, near) })
		within("system calls", b.systemCalls, func() []int { return b.countSystemCalls(t, near, far) })
	}
}

// send makes one request, and returns the program's allocations so far.
func (b budget) send(t *testing.T, gateway *local.Member) int {
	request := must.Get(http.NewRequest(http.MethodPost, gateway.Gateway+b.path, nil))
	if b.keyed {
		request.Header.Set("Idempotency-Key", rand.Text())
	}
	response, err := http.DefaultClient.Do(request)
	must.Pass(t, err)
	defer response.Body.Close()
	return must.Have(strconv.Atoi(string(must.Have(io.ReadAll(response.Body))(t))))(t)
}

func (b budget) countAllocations(t *testing.T, gateway *local.Member) (counts []int) {
	for before := b.send(t, gateway); len(counts) < budgetRequests; {
		after := b.send(t, gateway)
		counts, before = append(counts, after-before), after
	}
	return counts
}

// countSystemCalls gives each request the calls from its start until the next one's.
func (b budget) countSystemCalls(t *testing.T, gateway, other *local.Member) []int {
	trace := filepath.Join(t.TempDir(), "trace")
	args := []string{"-f", "-qq", "-ttt", "-o", trace, "-e", "signal=none", "-e", "trace=!" + uncountedCalls}
	for _, pid := range append(local.Tree(gateway.PID()), local.Tree(other.PID())[1:]...) {
		args = append(args, "-p", strconv.Itoa(pid))
	}
	strace := exec.CommandContext(t.Context(), "strace", args...)
	must.Pass(t, strace.Start())
	must.Eventually(t, "strace has attached", func() bool {
		b.send(t, gateway)
		written, err := os.Stat(trace)
		return err == nil && written.Size() > 0
	})
	var starts []float64
	for range budgetRequests + 1 {
		starts = append(starts, float64(time.Now().UnixMicro())/1e6)
		b.send(t, gateway)
	}
	must.Pass(t, strace.Process.Signal(os.Interrupt))
	_ = strace.Wait() // It reports the interruption.
	counts := make([]int, budgetRequests)
	for line := range strings.Lines(string(must.Have(os.ReadFile(trace))(t))) {
		var thread int
		var at float64
		var call string
		_, _ = fmt.Sscan(line, &thread, &at, &call) // Any other line has no time, and is left out.
		if next, _ := slices.BinarySearch(starts, at); 0 < next && next <= budgetRequests && call != "<..." {
			counts[next-1]++
		}
	}
	return counts
}
