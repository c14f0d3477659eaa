package local

import (
	"bufio"
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/base/must"
)

const binaryEnv = "LOCAL_TEST_BINARY"

// stateOf is a process's state letter. One that has gone counts as a zombie.
func stateOf(pid int) string {
	if p, err := procfs.NewProc(pid); err == nil {
		if s, err := p.Stat(); err == nil {
			return s.State
		}
	}
	return "Z"
}

func TestNothingOutlivesAKilledParent(t *testing.T) {
	if binary := os.Getenv(binaryEnv); binary != "" {
		c, err := Start(context.Background(), Options{Binary: binary, Machines: 2})
		if err != nil {
			t.Fatal(err)
		}
		c.Machines[0].Pause()
		fmt.Println(c.Dir)
		_, _ = os.Stdin.Read(make([]byte, 1)) // until it is killed
		return
	}
	binary := filepath.Join(t.TempDir(), "placewell")
	if out, err := exec.Command("go", "build", "-o", binary, "../../../cmd/placewell").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	parent := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	parent.Env = append(os.Environ(), binaryEnv+"="+binary)
	_, _ = parent.StdinPipe()
	out, _ := parent.StdoutPipe()
	if err := parent.Start(); err != nil {
		t.Fatal(err)
	}
	line, _ := bufio.NewReader(out).ReadString('\n')
	dir, tree := strings.TrimSpace(line), readProcesses().tree(parent.Process.Pid)
	_, err := os.Stat(filepath.Join(dir, "admin.json"))
	_ = parent.Process.Kill()
	_ = parent.Wait()
	if err != nil || len(tree) < 1+1+ShardReplicas+2 {
		t.Fatalf("no cluster in %q (%v), with processes %v", dir, err, tree)
	}
	for _, pid := range tree {
		must.Eventually(t, fmt.Sprint("process ", pid, " has gone"), func() bool { return stateOf(pid) == "Z" })
	}
	must.Eventually(t, dir+" has gone", func() bool { _, err := os.Stat(dir); return err != nil })
}

func TestSignalsReachTheWholeMachine(t *testing.T) {
	m := &Member{Name: "m", Log: filepath.Join(t.TempDir(), "log"), binary: "/bin/sh", args: []string{"-c", "sleep 100 & wait"}}
	if err := m.Start(); err != nil {
		t.Fatal(err)
	}
	defer m.Kill()
	var tree []int
	must.Eventually(t, "it has a child", func() bool { tree = readProcesses().tree(m.PID()); return len(tree) == 2 })
	if _, ok := m.Child(os.Getpid()); ok {
		t.Error("a stranger was taken for its child")
	}
	for _, step := range []struct {
		do    func()
		state string
	}{{m.Pause, "T"}, {m.Resume, "S"}, {m.Kill, "Z"}} {
		step.do()
		must.Eventually(t, "both are in state "+step.state, func() bool {
			return stateOf(tree[0]) == step.state && stateOf(tree[1]) == step.state
		})
	}
	if m.Err() != nil {
		t.Error("a kill was taken for a crash")
	}
	m.args = []string{"-c", "echo last words; exit 3"}
	if err := m.Start(); err != nil {
		t.Fatal(err)
	}
	must.Eventually(t, "the crash is reported", func() bool { return strings.Contains(fmt.Sprint(m.Err()), "last words") })
}

func TestMembersHaveAddressesOfTheirOwn(t *testing.T) {
	c, seen := new(Cluster), map[netip.Addr]bool{}
	if err := c.reserveBlock(); err != nil {
		t.Fatal(err)
	}
	defer c.reservation.Close()
	c.layOut(Options{Managers: 5, Shards: 2, Machines: MaxMembers - 11})
	for _, m := range c.Members() {
		if seen[m.IP] || !m.IP.IsLoopback() || m.IP.As4()[1] == 0 {
			t.Fatalf("%s has %v", m.Name, m.IP)
		}
		seen[m.IP] = true
	}
}
