package e2e

import (
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/need"
)

// unitUsers have the user IDs from firstUser on.
var unitUsers = []string{"placewell-store", "placewell-manager", "placewell-node"}

const firstUser = 64100

// hostPaths are the directories that each confined unit has of its own.
var hostPaths = []string{"/usr/local/bin", "/var/lib", "/run", "/mnt", "/etc/haproxy"}

// restrictions has the shell commands that stand for each of the units' fixed settings, after systemd.exec(5). Those that are
// empty restrict nothing. The mounts are made in the unit's own namespace.
var restrictions = map[string]string{
	"ProtectSystem=strict": "for m in / /usr/local/bin /var/lib /run /mnt /etc/haproxy; do mount -n -o remount,bind,ro $m; done",
	"ProtectSystem=full":   "for m in /usr /etc; do mount -n --rbind $m $m; mount -n -o remount,bind,ro $m; done",
	"ProtectHome=yes":      "for m in /home /root; do mount -n -t tmpfs -o ro,mode=0 none $m; done",
	"PrivateTmp=yes":       "for m in /tmp /var/tmp; do mount -n -t tmpfs none $m; done",

	"NoNewPrivileges=yes": `as="$as --no-new-privs"`, "CapabilityBoundingSet=": `as="$as --bounding-set -all --inh-caps -all"`,
	"StateDirectoryMode=0700": "chmod 700 $STATE_DIRECTORY",

	"Restart=always": "", "RestartSec=2": "", "KillMode=mixed": "", "TimeoutStopSec=infinity": "", "OOMPolicy=continue": "",
	"LimitNOFILE=1048576": "", "LimitNICE=+0": "", "TasksMax=infinity": "",
}

// startConfined runs a unit with its user and restrictions. Given has the directories that stand for some of hostPaths.
func startConfined(t *testing.T, unit, credentials string, given map[string]string) (output func() string) {
	var script []string
	line := func(format string, args ...any) { script = append(script, fmt.Sprintf(format, args...)) }
	for _, path := range hostPaths {
		dir, ok := given[path]
		if !ok {
			dir = shortDir(t)
		}
		line("mount -n --bind %s %s", dir, path)
	}
	line("cd /; touch %s; mount -n --bind %s %[1]s", installed, placewell)
	_, service, _ := strings.Cut(unit, "[Service]\n")
	service, _, _ = strings.Cut(service, "[Install]")
	for setting := range strings.SplitSeq(service, "\n") {
		commands, known := restrictions[setting]
		switch name, value, _ := strings.Cut(setting, "="); {
		case known, setting == "", setting[0] == '#':
			line("%s", commands)
		case name == "User":
			line(`user=%d; as="$as --reuid $user --regid $user --clear-groups"`, firstUser+slices.Index(unitUsers, value))
		case name == "StateDirectory":
			line("STATE_DIRECTORY=/var/lib/%s; install -d -o $user $STATE_DIRECTORY; mount -n --bind $STATE_DIRECTORY $STATE_DIRECTORY", value)
		case name == "LoadCredential":
			file, _, _ := strings.Cut(value, ":")
			line("CREDENTIALS_DIRECTORY=/run/credentials; install -D -m 400 -o ${user:-0} %s/%s /run/credentials/%[2]s", credentials, file)
		case name == "EnvironmentFile":
			line(`export "$(cat %s)"`, strings.TrimPrefix(value, "-"))
		case name == "ReadWritePaths":
			line("mount -n --bind %s %[1]s; mount -n -o remount,bind,rw %[1]s", strings.TrimPrefix(value, "-"))
		case name == "ExecStart":
			line("set -- %s", value)
		default:
			t.Fatalf("the test does not know what %s does", setting)
		}
	}
	line(`exec setpriv --pdeathsig KILL $as "$@"`)
	cmd := exec.Command("unshare", "--mount", "--propagation", "private", "sh", "-ec", strings.Join(script, "\n"))
	cmd.Env = []string{"GOMAXPROCS=2", "PATH=/usr/sbin:/usr/bin"}
	output, _ = background(t, cmd)
	return output
}

func TestGuideWithTheUnitsRestrictionsAndEachProxy(t *testing.T) {
	t.Parallel()
	needProxies(t)
	if out, err := exec.Command("unshare", "--mount", "setpriv", "--reuid", fmt.Sprint(firstUser), "true").CombinedOutput(); err != nil {
		need.Missing(t, "this test needs root, with the right to make mount namespaces:", string(out))
	}
	home, mnt := t.TempDir(), shortDir(t)
	backups := filepath.Join(mnt, "backups/store")
	must.Pass(t, os.MkdirAll(backups, 0o755))
	must.Pass(t, os.Chown(backups, firstUser, firstUser))
	gateways := followGuide(t, home, func(t *testing.T, unit, credentials string) {
		startConfined(t, unit, credentials, map[string]string{"/mnt": mnt})
	})

	for name, url := range map[string]string{"nginx": startNginx(t, gateways...), "haproxy": startFollowedHAProxy(t, home, gateways)} {
		kept := &http.Client{Transport: new(http.Transport)}
		defer kept.CloseIdleConnections()
		for i, client := range []*http.Client{kept, kept, fresh} {
			if a := send(client, http.MethodPost, url+"/count/"+name, "Idempotency-Key", name); a.body != "1" {
				t.Errorf("behind %s, attempt %d gave %v", name, i, a)
			}
		}
		// Another client claims the first one's address, in each way that it may be written.
		stranger := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}).DialContext}}
		for _, claim := range [][]string{nil, {"X-Forwarded-For", "127.0.0.1"}, {"Forwarded", "for=127.0.0.1"}, {"X-Real-Ip", "127.0.0.1"}} {
			if a := send(stranger, http.MethodPost, url+"/count/"+name, append(claim, "Idempotency-Key", name)...); a.outcome != "mismatch" {
				t.Errorf("behind %s, a stranger with %v got %v", name, claim, a)
			}
		}
	}

	script := `mount -n --bind "$1" /mnt; for c in "start /mnt/backups/store" "store saved/store" "managers saved/managers"; do "$0" backup $c; done`
	must.Pass(t, os.Mkdir(filepath.Join(home, "saved"), 0o700))
	backup := exec.CommandContext(t.Context(), "unshare", "--mount", "--propagation", "private", "sh", "-ec", script, placewell, mnt)
	backup.Dir, backup.Env = home, append(os.Environ(), "PLACEWELL_CREDENTIAL=cluster/admin.json")
	if out, err := backup.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	checkPrivate(t, backups)
	checkPrivate(t, filepath.Join(home, "saved"))
}

// startFollowedHAProxy starts HAProxy, and returns once its confined unit has listed the gateways.
func startFollowedHAProxy(t *testing.T, home string, gateways []string) string {
	path, address := configure(t, "haproxy.cfg", gateways)
	run := shortDir(t)
	haproxy := exec.Command(needProgram(t, "haproxy"), "-W", "-db", "-n", "200", "-S", run+"/haproxy-master.sock", "-f", path)
	background(t, haproxy)
	t.Cleanup(func() { _ = syscall.Kill(-haproxy.Process.Pid, syscall.SIGKILL) }) // fails only if its workers have exited
	output := startConfined(t, unit("placewell-haproxy"), home+"/cluster", map[string]string{"/run": run, "/etc/haproxy": filepath.Dir(path)})
	must.Eventually(t, "HAProxy has the list", func() bool { return strings.Contains(output(), "follows the plan") })
	return "http://" + address
}

// checkPrivate spares the file that only says whose a target is.
func checkPrivate(t *testing.T, dir string) {
	files := 0
	_ = filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error { // A file may go meanwhile.
		if err == nil && !info.IsDir() && info.Name() != "placewell" {
			if files++; info.Mode().Perm()&0o077 != 0 {
				t.Errorf("%s has the mode %v", path, info.Mode())
			}
		}
		return nil
	})
	if files == 0 {
		t.Errorf("%s has no files", dir)
	}
}
