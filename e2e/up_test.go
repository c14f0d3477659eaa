package e2e

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/trial/local"
)

// gatewayPort stands in for 8080, which another program may hold on every address.
const gatewayPort = ":7480"

// ownBlock returns the first three parts of loopback addresses that nothing else uses.
// The third part of a small local cluster's is even.
func ownBlock() string {
	n := firstBlock + blocksTaken.Add(1)
	return fmt.Sprintf("127.%d.%d.", 1+n/128%254, 1+2*(n%128))
}

// Blocks are taken in turn from a random start, so no two tests get the same.
var (
	firstBlock  = rand.N[int32](254 * 128)
	blocksTaken atomic.Int32
)

// background starts a command in a process group, as a shell does, with its output in
// a file. It returns functions that read the output, and that wait for the end.
func background(t *testing.T, cmd *exec.Cmd) (output func() string, wait func() error) {
	dir := t.TempDir()
	log := must.Get(os.Create(filepath.Join(dir, filepath.Base(cmd.Path)+".log")))
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	must.Pass(t, local.Spawn(cmd))
	t.Cleanup(func() {
		if cmd.ProcessState == nil {
			_ = cmd.Process.Kill() // fails only if it has exited
			_ = cmd.Wait()         // reports only the signal
		}
		showLogs(t, dir)
	})
	return func() string { return string(must.Get(os.ReadFile(log.Name()))) }, cmd.Wait
}

// processesWith counts the processes that have a variable in their environment.
func processesWith(variable string) (count int) {
	for _, p := range must.Get(procfs.AllProcs()) {
		if environment, _ := p.Environ(); slices.Contains(environment, variable) {
			count++
		}
	}
	return count
}

func TestUpLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			o, scratch, address := operator{t: t, dir: t.TempDir()}, t.TempDir(), ownBlock()+"1"+gatewayPort
			up := o.command(t.Context(), "up", probe, "--http", address, "--machines", "2", "--managers", "1")
			up.Env = append(up.Env, "TMPDIR="+scratch)
			output, wait := background(t, up)
			must.Eventually(t, "the cluster is up", func() bool { return strings.Contains(output(), "Ctrl-C") })
			expect(t, "http://"+address+"/count/a", "0")
			contains(t, o.ok("status"), "version 1", "2 up")
			contains(t, o.fails("up", "--http", address), "already running")
			contains(t, operator{t: t, dir: t.TempDir()}.fails("up", "--http", address), "--http")
			if n := processesWith("TMPDIR=" + scratch); n < 8 {
				t.Fatalf("only %d processes are found", n)
			}

			must.Pass(t, syscall.Kill(-up.Process.Pid, signal))
			if err := wait(); signal == syscall.SIGINT && (err != nil || len(must.Get(os.ReadDir(o.dir))) > 0) {
				t.Errorf("it ended with %v, and left %v", err, must.Get(os.ReadDir(o.dir)))
			}
			must.Eventually(t, "its processes and files are gone", func() bool {
				return processesWith("TMPDIR="+scratch) == 0 && len(must.Get(os.ReadDir(scratch))) == 0
			})
			contains(t, o.fails("status"), "no cluster is named")
		})
	}
}

func TestUpWaitsForTheSecretsThatItsSettingsName(t *testing.T) {
	t.Parallel()
	o, address := operator{t: t, dir: t.TempDir()}, ownBlock()+"1"+gatewayPort
	must.Pass(t, os.WriteFile(o.dir+"/app.toml", []byte("secrets = 'apart'\nbilling.password = '${secret:billing-db}'"), 0o600))
	up := o.command(t.Context(), "up", probe, "--config", "app.toml", "--http", address, "--machines", "1", "--managers", "1")
	output, wait := background(t, up)
	must.Eventually(t, "the cluster is up", func() bool { return strings.Contains(output(), "Ctrl-C") })
	contains(t, output(), "placewell secret set billing-db", "--config app.toml")
	must.Pass(t, os.WriteFile(o.dir+"/secrets.toml", []byte("billing-db = 'password'"), 0o600))
	contains(t, o.ok("secret", "import", "secrets.toml"), "stored")
	must.Pass(t, syscall.Kill(-up.Process.Pid, syscall.SIGINT))
	must.Pass(t, wait())
}
