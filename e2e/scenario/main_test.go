//go:build scenarios

package scenario

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/placewell/placewell/internal/trial/fault"
	"github.com/placewell/placewell/internal/trial/local"
)

// binariesEnv gives the tests the directory with the placewell command and with
// each shape of unruly.
const binariesEnv = "PLACEWELL_SCENARIO_BINARIES"

var network *fault.Network

// TestMain builds the binaries, and then runs the tests in namespaces of their
// own, where they can drop packets and mount small disks without being root.
func TestMain(m *testing.M) {
	var err error
	if os.Getenv(binariesEnv) == "" {
		err = buildAndEnter()
	} else if network, err = fault.OpenNetwork(); err == nil {
		os.Exit(m.Run())
	}
	if err != nil {
		log.Fatal(err)
	}
}

func buildAndEnter() error {
	dir, release, err := local.TempDir("placewell-scenario-")
	if err != nil {
		return err
	}
	defer release()
	const unruly, moody, errands, orders = "./testdata/unruly", "./testdata/moody", "./testdata/errands", "./testdata/orders"
	const tariffs = "./testdata/tariffs"
	for name, pkg := range map[string]string{
		"placewell": "./cmd/placewell", "old": unruly, "both": unruly, "new": unruly, "sickly": "./testdata/sickly", "bulky": "./testdata/bulky",
		"nophone": unruly, "rebuilt": unruly, "moody": moody, "renamed": moody, "moved": moody, "resumable": moody, "split": moody,
		"carrier": "./testdata/carrier", "expiring": unruly, "merged": unruly,
		"errands": errands, "converted": errands, "swept": errands, "taskless": errands,
		"indexed": orders, "unindexed": orders, "warm-indexed": orders, "warm-unindexed": orders, "copied": orders, "lapsing": orders,
		"tariffs": tariffs, "uncopied": tariffs, "tenths": tariffs, "unlisted": tariffs, "narrow": tariffs, "brief": tariffs,
	} {
		build := exec.Command("go", "build", "-ldflags=-w -X main.shape="+name, "-o", filepath.Join(dir, name), pkg)
		if name == "placewell" {
			build.Dir = "../.." // the product's module, which has its dependencies
		}
		if out, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("%w\n%s", err, out)
		}
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), binariesEnv+"="+dir), os.Stdout, os.Stderr
	attributes := fault.Namespace()
	const nobody = 65534 // PostgreSQL will not run as root
	attributes.UidMappings[0].ContainerID, attributes.GidMappings[0].ContainerID = nobody, nobody
	attributes.Cloneflags |= unix.CLONE_NEWNS
	attributes.AmbientCaps = []uintptr{unix.CAP_NET_ADMIN, unix.CAP_SYS_ADMIN, unix.CAP_SYS_PTRACE}
	cmd.SysProcAttr = attributes
	if err := local.Spawn(cmd); err != nil {
		return errors.Join(errors.New("the scenarios need user, network and mount namespaces"), err)
	}
	return cmd.Wait()
}
