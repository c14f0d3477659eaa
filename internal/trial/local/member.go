package local

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"
)

// Member is one manager, store replica or machine. Signals reach its server and
// every process below that, as they would if they struck a whole host.
type Member struct {
	Name string
	IP   netip.Addr
	// Address is where it listens for other members.
	Address string
	// Metrics is where it serves /metrics.
	Metrics string
	// Gateway is the URL of a machine's gateway.
	Gateway string
	// Dir is its disk, and Log the file that takes its output.
	Dir, Log string
	// Zone is empty in a cluster without zones.
	Zone string
	// Remote is set if it runs on another host. Nothing that is done to it here has any effect.
	Remote bool
	// Cores, if there are any, are the only ones on which it runs.
	Cores []int
	// Group and Ports, unless they are 0, tell its packets from those of members with the same IP:
	// it runs with that group ID, and listens for other members from the first port to the last.
	Group uint32
	Ports [2]uint16

	binary string
	args   []string
	// workDir is empty for that of this process.
	workDir string

	pausing sync.Mutex
	paused  bool

	mu      sync.Mutex
	run     *run          // nil until Start and after Kill
	pastCPU time.Duration // of the runs that were killed
	marks   []string      // the files that its runs have kept in the host's memory
}

// run is one life of a member's server.
type run struct {
	process *os.Process
	exited  chan struct{}
	err     error // set before exited is closed
}

// AddFlags lengthens the command line of the member's next start.
func (m *Member) AddFlags(flags ...string) { m.args = append(m.args, flags...) }

// PutInZone gives the member one of that many zones, by its number from 0. With no zones it does nothing.
func (m *Member) PutInZone(number, zones int) {
	if zones > 0 {
		m.Zone = fmt.Sprint("zone", 1+number%zones)
		m.AddFlags("--zone", m.Zone)
	}
}

// Start starts the member's server, unless it was started and not killed since.
func (m *Member) Start() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.run != nil || m.Remote {
		return nil
	}
	log, err := os.OpenFile(m.Log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := m.command()
	cmd.Stdout, cmd.Stderr = log, log
	if err := Spawn(cmd); err != nil {
		return fmt.Errorf("starting %s: %w", m.Name, err)
	}
	r := &run{process: cmd.Process, exited: make(chan struct{})}
	go func() {
		r.err = cmd.Wait()
		close(r.exited)
	}()
	m.run = r
	return nil
}

// PID is the process id of its server, or 0 if that is not running.
func (m *Member) PID() int {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.run.pid()
}

func (r *run) pid() int {
	if r == nil {
		return 0
	}
	select {
	case <-r.exited:
		return 0
	default:
		return r.process.Pid
	}
}

// Err is not nil if the server has exited without being killed. It quotes the log.
func (m *Member) Err() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.run == nil || m.run.pid() != 0 {
		return nil
	}
	log, _ := os.ReadFile(m.Log)
	return fmt.Errorf("%s exited by itself (%s); its log ends:\n%s", m.Name, fmt.Sprint(m.run.err), lastLines(log, 10))
}

// Stop sends SIGTERM to the server alone, as a service manager would, and returns
// how it exited.
func (m *Member) Stop() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := m.run
	if r == nil {
		return nil
	}
	m.noteMarks()
	m.run = nil
	_ = r.process.Signal(syscall.SIGTERM) // fails only if it has exited
	<-r.exited
	return r.err
}

// Kill imitates the death of the member's host. It is Crash, and the host's memory is lost too.
func (m *Member) Kill() {
	m.Crash()
	m.forgetMarks()
}

// Crash sends SIGKILL, and returns when the server has gone. What a replica keeps in its host's memory stays.
func (m *Member) Crash() {
	if !m.Remote {
		m.kill(readProcesses())
	}
}

// noteMarks finds the server's files in the host's memory, while it still has them open. The caller holds mu.
func (m *Member) noteMarks() {
	descriptors, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", m.run.pid())) // The pattern is valid.
	for _, descriptor := range descriptors {
		path, _ := os.Readlink(descriptor) // It fails if the file has just been closed.
		if filepath.Dir(path) == fmt.Sprint("/dev/shm/placewell-", os.Geteuid()) {
			m.marks = append(m.marks, path)
		}
	}
}

func (m *Member) forgetMarks() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, path := range m.marks {
		_ = os.Remove(path) // It may be listed twice.
	}
	m.marks = nil
}

func (m *Member) kill(all processes) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.noteMarks()
	if pid := m.run.pid(); pid != 0 {
		m.pastCPU += all.cpu(pid)
		_ = m.run.process.Kill() // fails only if it has just exited
		all.signal(pid, syscall.SIGKILL)
		<-m.run.exited
	}
	m.run = nil
}

// Pause sends SIGSTOP.
func (m *Member) Pause() { m.setPaused(true, syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (m *Member) Resume() { m.setPaused(false, syscall.SIGCONT) }

func (m *Member) setPaused(paused bool, s syscall.Signal) {
	m.pausing.Lock()
	defer m.pausing.Unlock()
	m.paused = paused
	m.Signal(s)
}

// UnlessPaused runs f, which may stop and continue the member's processes, unless that would end a Pause.
func (m *Member) UnlessPaused(f func()) {
	m.pausing.Lock()
	defer m.pausing.Unlock()
	if !m.paused {
		f()
	}
}

// Signal sends any signal, and does not wait.
func (m *Member) Signal(s syscall.Signal) {
	m.mu.Lock()
	m.noteMarks()
	m.mu.Unlock()
	if pid := m.PID(); pid != 0 {
		readProcesses().signal(pid, s)
	}
}

// Child returns the process with that id if it runs below the member's server.
// The handle never reaches another process that is later given the same id.
func (m *Member) Child(pid int) (*os.Process, bool) {
	server := m.PID()
	if server == 0 || pid == server || !readProcesses().below(pid, server) {
		return nil, false
	}
	p, err := os.FindProcess(pid)
	return p, err == nil
}

// CPUByMember is the time used so far by each member and its processes, dead or alive.
func (c *Cluster) CPUByMember() map[string]time.Duration {
	all, used := readProcesses(), map[string]time.Duration{}
	for _, m := range c.Members() {
		m.mu.Lock()
		used[m.Name] = m.pastCPU
		if pid := m.run.pid(); pid != 0 {
			used[m.Name] += all.cpu(pid)
		}
		m.mu.Unlock()
	}
	return used
}

// AwaitListening returns once the member takes connections, or else says why it does not.
func (m *Member) AwaitListening(ctx context.Context) error {
	address := m.Address
	if m.Gateway != "" {
		address = strings.TrimPrefix(m.Gateway, "http://")
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			return conn.Close()
		}
		if err := m.Err(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%s does not listen (see %s): %w", m.Name, m.Log, err)
		case <-time.After(20 * time.Millisecond):
		}
	}
}
