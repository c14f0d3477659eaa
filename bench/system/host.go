package system

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Host is what every system is given.
type Host struct {
	// Source is the directory of the bench module, and Dir one for temporary files.
	Source, Dir string
	// GOGC goes to every server process, in runs without state.
	GOGC int
	// PeerProcs is the GOMAXPROCS of each process of Weaver and gRPC; 0 means all the cores.
	PeerProcs int
	// Servers and Clients are the cores of each. They overlap only on a host with one.
	Servers, Clients []int
}

// Divide gives the servers up to that many cores, but at most two thirds of the host,
// and confines this process, which makes the load, to others.
func (h *Host) Divide(ctx context.Context, cores int) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return err
	}
	var all []int
	for core := 0; len(all) < allowed.Count(); core++ {
		if allowed.IsSet(core) {
			all = append(all, core)
		}
	}
	cores = max(1, min(cores, len(all)*2/3))
	// The two ends of the list are the least likely to share a cache.
	h.Servers, h.Clients = all[:cores], all[len(all)-max(1, min(2*cores, len(all)-cores)):]
	runtime.GOMAXPROCS(len(h.Clients))
	_, err := run(ctx, "", "taskset", "--all-tasks", "--cpu-list", "--pid", list(h.Clients), strconv.Itoa(os.Getpid()))
	return err
}

func list(cores []int) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
}

// Go runs the go command in a directory below Source, and returns what it printed.
func (h *Host) Go(ctx context.Context, dir string, args ...string) (string, error) {
	return run(ctx, filepath.Join(h.Source, dir), append([]string{"go"}, args...)...)
}

// build compiles a package of the module in dir, and returns the binary's path.
func (h *Host) build(ctx context.Context, dir, pkg string) (string, error) {
	binary := filepath.Join(h.Dir, "bin", filepath.Base(pkg))
	_, err := h.Go(ctx, dir, "build", "-buildvcs=false", "-o", binary, pkg)
	return binary, err
}

func run(ctx context.Context, dir string, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), "GOWORK=off")
	out, err := cmd.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return string(out), nil
}
