package audit

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/placewell/placewell/e2e/audit/wire"
	"github.com/placewell/placewell/internal/trial/local"
)

var (
	product = flag.String("product", "../..", "the checkout to audit")
	keep    = flag.String("keep", "", "an empty directory that keeps each test's history, logs and disks")
	seed    = flag.Uint64("seed", 1, "the seed of the load")
)

// binariesVariable names the directory of the binaries, in the process that runs the tests.
const binariesVariable = "PLACEWELL_AUDIT_BINARIES"

func binary(name string) string { return filepath.Join(os.Getenv(binariesVariable), name) }

// TestMain builds the binaries, and runs the tests again in a network of their own, where
// they may drop packets and can reach nothing else.
func TestMain(m *testing.M) {
	// The tests mostly wait, so all run at once unless -parallel says otherwise.
	if err := flag.Set("test.parallel", "32"); err != nil {
		log.Fatal(err)
	}
	flag.Parse()
	if os.Getenv(binariesVariable) == "" {
		if err := buildAndRun(); err != nil {
			log.Fatal(err)
		}
		return
	}
	if err := raiseLoopback(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func buildAndRun() error {
	dir, release, err := local.TempDir("placewell-audit-")
	if err != nil {
		return err
	}
	defer release()
	if err := build(dir); err != nil {
		return err
	}
	tests := exec.Command(os.Args[0], os.Args[1:]...)
	tests.Stdout, tests.Stderr, tests.Env = os.Stdout, os.Stderr, append(os.Environ(), binariesVariable+"="+dir)
	tests.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWUSER, Pdeathsig: syscall.SIGKILL}
	users := 1
	if os.Geteuid() == 0 && !testing.Short() { // PostgreSQL must run as another user, and only root may map one.
		users, tests.SysProcAttr.GidMappingsEnableSetgroups = 1<<16, true
	}
	tests.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: users}}
	tests.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: users}}
	if err := local.Spawn(tests); err != nil {
		return fmt.Errorf("making a user and network namespace: %w", err)
	}
	return tests.Wait()
}

func run(args ...string) error {
	if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%v: %w\n%s", args, err, out)
	}
	return nil
}

// build makes the command, and each build of the application, from the audited checkout.
func build(dir string) error {
	checkout, err := filepath.Abs(*product)
	modfile := "-modfile=" + filepath.Join(dir, "go.mod")
	if err := errors.Join(err, run("cp", "../go.mod", "../go.sum", dir),
		run("go", "mod", "edit", modfile, "-replace", "github.com/placewell/placewell="+checkout),
		run("go", "-C", checkout, "build", "-buildvcs=false", "-o", dir, "./cmd/placewell")); err != nil {
		return err
	}
	names := []string{"a", "b", "c", wire.Bad, "d", wire.Flaky, "drop", "bare", "readd", "patient", "mixed"}
	if testing.Short() {
		names = names[:4]
	}
	var builds errgroup.Group
	for _, name := range names {
		builds.Go(func() error {
			return run("go", "build", modfile, "-buildvcs=false", "-ldflags", "-s -X main.build="+name, "-o", filepath.Join(dir, name), "./app")
		})
	}
	for _, name := range []string{wire.Old, wire.New, wire.Renamed} {
		builds.Go(func() error {
			return run("go", "build", modfile, "-buildvcs=false", "-ldflags", "-s -X main.build="+name, "-o", filepath.Join(dir, name), "./site")
		})
	}
	for _, name := range []string{"bank", "later"} {
		builds.Go(func() error {
			return run("go", "build", modfile, "-buildvcs=false", "-ldflags", "-s", "-o", filepath.Join(dir, name), "./"+name+"/program")
		})
	}
	return builds.Wait()
}
