// Package system runs a workload on Placewell or on one of its peers, as real
// processes that all share one set of cores.
package system

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/placewell/placewell/bench/peer"
	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/workload"
)

// startWithin includes compiling, with a cold cache.
const startWithin = 10 * time.Minute

// System is a running deployment. Close ends all its processes.
type System struct {
	Workload *workload.Workload
	// Gateways holds the URLs that serve each route, by its index.
	Gateways [][]string
	// Operator is nil for a peer.
	Operator *Operator
	// Layout describes a peer's processes.
	Layout string

	host     *Host
	dir, ip  string
	env      []string
	commands []*exec.Cmd
	exited   chan error
}

// Starter starts the processes of one kind of system, and sets its Gateways.
type Starter func(context.Context, *System) error

// Start returns once every route answers.
func (h *Host) Start(ctx context.Context, w *workload.Workload, start Starter) (_ *System, err error) {
	s := &System{
		Workload: w, Gateways: make([][]string, len(w.Routes)), host: h, exited: make(chan error, len(w.Modules)),
		ip: fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254)),
	}
	if s.dir, err = os.MkdirTemp(h.Dir, ""); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			log := s.log()
			err = fmt.Errorf("%w; its output ends:\n%s", err, log[max(0, len(log)-1000):])
			s.Close()
		}
	}()
	s.env = append(os.Environ(), "TMPDIR="+s.dir, peer.WorkloadEnv+"="+s.path("workload.json"))
	if len(w.Tables) == 0 { // with state there is no peer to be level with, and every default stands
		s.env = append(s.env, "GOGC="+strconv.Itoa(h.GOGC))
	}
	text, err := json.Marshal(w)
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(s.path("workload.json"), text, 0o600); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	if err := start(ctx, s); err != nil {
		return nil, err
	}
	if s.Operator != nil {
		return s, nil // the trial has already waited
	}
	return s, s.await(ctx, s.answers)
}

func (s *System) path(name string) string { return filepath.Join(s.dir, name) }

func (s *System) log() string {
	text, _ := os.ReadFile(s.path("log")) // nothing may have started yet
	return string(text)
}

// spawn starts a server on the servers' cores.
func (s *System) spawn(args ...string) error {
	log, err := os.OpenFile(s.path("log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := exec.Command("taskset", append([]string{"--cpu-list", list(s.host.Servers)}, args...)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = s.host.Source, s.env, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	if err := local.Spawn(cmd); err != nil {
		return err
	}
	s.commands = append(s.commands, cmd)
	go func() {
		_ = cmd.Wait() // ProcessState says more
		s.exited <- fmt.Errorf("%s ended with %v", filepath.Base(args[0]), cmd.ProcessState)
	}()
	return nil
}

func (s *System) await(ctx context.Context, ready func() bool) error {
	for !ready() {
		select {
		case err := <-s.exited:
			return err
		case <-ctx.Done():
			return fmt.Errorf("it does not serve: %w", context.Cause(ctx))
		case <-time.After(100 * time.Millisecond):
		}
	}
	return nil
}

func (s *System) answers() bool {
	for i, r := range s.Workload.Routes {
		client := http.Client{Timeout: r.Wait + 10*time.Second}
		response, err := client.Get(s.Gateways[i][0] + "/r/" + r.Name + "?key=0&id=ready")
		if err != nil {
			return false
		}
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			return false
		}
	}
	return true
}

// CPU is the time that all its processes have used so far.
func (s *System) CPU() time.Duration {
	var pids []int
	for _, cmd := range s.commands {
		pids = append(pids, cmd.Process.Pid)
	}
	return local.TreeCPU(pids...)
}

// Close lists each tree of processes before it kills any, since Weaver's
// children outlive their parent.
func (s *System) Close() {
	for _, cmd := range s.commands {
		if cmd.Process.Signal(syscall.SIGSTOP) != nil {
			continue // it has exited, and its id may be another's
		}
		for _, pid := range local.Tree(cmd.Process.Pid) {
			_ = syscall.Kill(pid, syscall.SIGKILL) // fails only if it has just exited
		}
	}
	os.RemoveAll(s.dir)
}
