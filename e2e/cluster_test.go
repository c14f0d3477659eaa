package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/trial/local"
)

const (
	// shortLease is for tests with several rollouts. Those that allow no request to
	// fail keep the default.
	shortLease = 3 * time.Second
	// patience bounds each command, on a machine that may be busy.
	patience = 90 * time.Second
)

// The paths of the command and of the program in ./probe.
var placewell, probe string

func TestMain(m *testing.M) {
	dir, release, err := local.TempDir("placewell-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	defer release()
	placewell, probe = filepath.Join(dir, "placewell"), filepath.Join(dir, "probe")
	for _, args := range [][]string{{"-C", "..", "build", "-o", placewell, "./cmd/placewell"}, {"build", "-o", probe, "./probe"}} {
		if out, err := exec.Command("go", args...).CombinedOutput(); err != nil {
			log.Fatalf("go %v: %v\n%s", args, err, out)
		}
	}
	// The tests mostly wait, so even a small machine can run several. -parallel overrides it.
	if err := flag.Set("test.parallel", fmt.Sprint(max(4, runtime.GOMAXPROCS(0)))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

func contains(t *testing.T, text string, wanted ...string) {
	t.Helper()
	for _, part := range wanted {
		if !strings.Contains(text, part) {
			t.Fatalf("%q is missing from:\n%s", part, text)
		}
	}
}

// needProgram skips a test without the program, except in CI.
func needProgram(t *testing.T, name string) string {
	if chosen := os.Getenv("HAPROXY"); name == "haproxy" && chosen != "" {
		return must.Have(exec.LookPath(chosen))(t)
	}
	path, err := exec.LookPath(name)
	if err != nil {
		path, err = exec.LookPath("/usr/sbin/" + name)
	}
	if err != nil && os.Getenv("CI") != "true" {
		t.Skipf("%s is not installed", name)
	}
	must.Pass(t, err)
	return path
}

// operator gives commands in a directory outside the checkout.
type operator struct {
	t               *testing.T
	dir, credential string
}

func (o operator) command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, placewell, args...)
	cmd.Dir, cmd.Env = o.dir, append(os.Environ(), "PLACEWELL_CREDENTIAL="+o.credential)
	return cmd
}

func (o operator) try(args ...string) (stdout, stderr string, err error) {
	ctx, cancel := context.WithTimeout(o.t.Context(), patience)
	defer cancel()
	var out, problems bytes.Buffer
	cmd := o.command(ctx, args...)
	cmd.Stdout, cmd.Stderr = &out, &problems
	err = cmd.Run()
	return out.String(), problems.String(), err
}

// ok returns the output of a command that must succeed.
func (o operator) ok(args ...string) string {
	o.t.Helper()
	stdout, stderr, err := o.try(args...)
	if err != nil {
		o.t.Fatalf("placewell %v: %v\n%s%s", args, err, stdout, stderr)
	}
	return stdout
}

// fails returns all the output of a command that must exit with status 1.
func (o operator) fails(args ...string) string {
	o.t.Helper()
	stdout, stderr, err := o.try(args...)
	if fmt.Sprint(err) != "exit status 1" {
		o.t.Fatalf("placewell %v should fail, and gave %v\n%s%s", args, err, stdout, stderr)
	}
	return stdout + stderr
}

// asJSON decodes the output of a command with --json.
func asJSON[T any](o operator, args ...string) (value T) {
	o.t.Helper()
	must.Pass(o.t, json.Unmarshal([]byte(o.ok(append(args, "--json")...)), &value))
	return value
}

type status struct {
	admin.Status
	Shards [][]admin.Replica
}

func (o operator) status() status { return asJSON[status](o, "status") }

func (s status) machine(name string) admin.Machine {
	if i := slices.IndexFunc(s.Machines, func(m admin.Machine) bool { return m.Name == name }); i >= 0 {
		return s.Machines[i]
	}
	return admin.Machine{}
}

// deployment returns the command that deploys the probe with these settings.
func (o operator) deployment(settings string, flags ...string) []string {
	file := filepath.Join(o.t.TempDir(), "settings.toml")
	must.Pass(o.t, os.WriteFile(file, []byte("[front]\n"+settings), 0o600))
	return append([]string{"deploy", probe, "--config", file}, flags...)
}

type cluster struct {
	*local.Cluster
	operator
}

// startEmpty starts a cluster, whose logs are shown if the test fails.
func startEmpty(t *testing.T, options local.Options) cluster {
	options.Binary, options.Dir, options.Cores, options.ModuleMemoryMiB = placewell, t.TempDir(), 1, 256
	c, err := local.Start(t.Context(), options)
	must.Pass(t, err)
	t.Cleanup(func() {
		c.Close()
		showLogs(t, filepath.Join(c.Dir, "logs"))
	})
	return cluster{c, operator{t, t.TempDir(), c.Credential()}}
}

func showLogs(t *testing.T, dir string) {
	for _, file := range must.Get(os.ReadDir(dir)) {
		if text := must.Get(os.ReadFile(filepath.Join(dir, file.Name()))); t.Failed() {
			t.Logf("%s ends:\n%s", file.Name(), text[max(0, len(text)-1500):])
		}
	}
}

// start starts a cluster on which the probe serves as version 1, and greets with "one".
func start(t *testing.T, options local.Options) cluster {
	c := startEmpty(t, options)
	must.Eventually(t, "every machine is up", func() bool { return len(c.status().Machines) == len(c.Machines) })
	c.ok(c.deployment(`greeting = "one"`)...)
	return c
}

// add starts another member.
func (c cluster) add(m *local.Member, flags ...string) *local.Member {
	m.AddFlags(flags...)
	must.Pass(c.t, m.Start())
	c.t.Cleanup(m.Kill)
	return m
}

// addNode starts another node, with a name that need not be its own.
func (c cluster) addNode(member, name string, flags ...string) *local.Member {
	return c.add(c.NewMember("node", member), append(flags, "--name", name, "--cores", "1")...)
}

func hostOf(url string) string { return url[strings.Index(url, "//")+2:] }

func addresses(members ...*local.Member) string {
	var list []string
	for _, m := range members {
		list = append(list, m.Address)
	}
	return strings.Join(list, ",")
}

// wipe kills members, and returns when they are listening again with empty disks.
func (c cluster) wipe(members ...*local.Member) {
	for _, m := range members {
		m.Kill()
		must.Pass(c.t, os.RemoveAll(m.Dir))
	}
	for _, m := range members {
		must.Pass(c.t, m.Start())
	}
	for _, m := range members {
		must.Eventually(c.t, m.Address+" listens", func() bool { return listening(m.Address) })
	}
}

func logOf(m *local.Member) string { return string(must.Get(os.ReadFile(m.Log))) }
