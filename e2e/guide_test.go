package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
)

const installed = "/usr/local/bin/placewell"

func unit(name string) string {
	return string(must.Get(os.ReadFile("../deploy/systemd/" + name + ".service")))
}

func TestUnitsAreValid(t *testing.T) {
	t.Parallel()
	dir, args := t.TempDir(), []string{"verify", "--man=no", "--recursive-errors=no"}
	for _, name := range []string{"placewell-manager", "placewell-store", "placewell-node", "placewell-haproxy"} {
		path := filepath.Join(dir, name+".service")
		must.Pass(t, os.WriteFile(path, []byte(strings.ReplaceAll(unit(name), installed, placewell)), 0o644))
		args = append(args, path)
	}
	// An unknown setting is only a warning, so any word about these files is a failure.
	out, err := exec.Command(needProgram(t, "systemd-analyze"), args...).CombinedOutput()
	if err != nil || strings.Contains(string(out), "placewell") {
		t.Errorf("%v: %s", err, out)
	}
	users := must.Get(filepath.Abs("../deploy/systemd/placewell.sysusers"))
	out, err = exec.Command(needProgram(t, "systemd-sysusers"), "--dry-run", "--root", t.TempDir(), users).CombinedOutput()
	must.Pass(t, err)
	contains(t, string(out), "placewell-manager", "placewell-store", "placewell-node")
}

// TestGuide needs no privilege. In place of systemd, it runs each unit's own command line.
func TestGuide(t *testing.T) {
	t.Parallel()
	followGuide(t, t.TempDir(), startUnit)
}

// followGuide runs the guide's shell blocks, with a loopback address and a directory for each host.
func followGuide(t *testing.T, home string, startUnit func(t *testing.T, unit, credentials string)) (gateways []string) {
	nodes := ownBlock()
	must.Pass(t, os.Symlink(probe, filepath.Join(home, "app")))
	loopback := strings.NewReplacer("10.0.0.", ownBlock(), "10.0.1.", nodes, ":8080", gatewayPort)
	guide := loopback.Replace(string(must.Get(os.ReadFile("../docs/operations.md"))))
	shell := func(script string, env ...string) string {
		cmd := exec.CommandContext(t.Context(), "sh", "-ec", script)
		cmd.Dir, cmd.Env = home, append(env, "PATH="+filepath.Dir(placewell)+":"+os.Getenv("PATH"))
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Fatalf("%s\n%v: %s", script, err, out)
		}
		return string(out)
	}
	var printed string
	for _, block := range regexp.MustCompile("(?s)```sh\n# (.*?)\n(.*?)```").FindAllStringSubmatch(guide, -1) {
		hosts, onHosts := strings.CutPrefix(block[1], "On each of ")
		if !onHosts {
			printed += shell(block[2])
			continue
		}
		script, units, _ := strings.Cut(block[2], "systemctl enable --now ")
		for host := range strings.FieldsSeq(hosts) {
			etc := t.TempDir()
			shell(strings.ReplaceAll(script, "/etc/placewell", etc), "HOST="+host, "ZONE=zone-"+host[len(host)-1:])
			for name := range strings.FieldsSeq(units) {
				startUnit(t, strings.ReplaceAll(unit(name), "/etc/placewell", etc), filepath.Join(home, "cluster"))
			}
		}
	}
	contains(t, printed, "serving   version 1")
	for _, node := range []string{"1", "2", "3"} {
		gateways = append(gateways, "http://"+nodes+node+gatewayPort)
		expect(t, gateways[len(gateways)-1]+"/count/a", "0")
	}
	return gateways
}

// startUnit runs a unit's command with only the credential that it loads.
func startUnit(t *testing.T, unit, credentials string) {
	setting := func(name string) string { return regexp.MustCompile(name + `=-?(.*)`).FindStringSubmatch(unit)[1] }
	variable, value, _ := strings.Cut(string(must.Get(os.ReadFile(setting("EnvironmentFile")))), "=")
	env := map[string]string{variable: value, "CREDENTIALS_DIRECTORY": t.TempDir(), "STATE_DIRECTORY": t.TempDir()}
	name, source, _ := strings.Cut(setting("LoadCredential"), ":")
	must.Pass(t, os.Link(filepath.Join(credentials, filepath.Base(source)), filepath.Join(env["CREDENTIALS_DIRECTORY"], name)))
	args := strings.Fields(os.Expand(strings.TrimPrefix(setting("ExecStart"), installed), func(name string) string { return env[name] }))
	cmd := exec.Command(placewell, args...)
	cmd.Env = []string{"GOMAXPROCS=2"}
	background(t, cmd)
}
