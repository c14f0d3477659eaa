package process_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/placewell/placewell"
	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/cluster/control"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const programEnv = "PROCESS_TEST_PROGRAM"

type settings struct{ Greeting string }

type greeter struct{ settings }

func (*greeter) Close() { fmt.Fprintln(os.Stderr, "closed") }

// Serve answers only once the process has been told to stop.
func (g *greeter) Serve(w http.ResponseWriter, r *http.Request) {
	fmt.Fprintln(os.Stderr, "arrived")
	<-placewell.Draining(r.Context())
	fmt.Fprint(w, g.Greeting)
}

// TestMain makes the test binary a user's program when programEnv is set.
func TestMain(m *testing.M) {
	switch os.Getenv(programEnv) {
	case "":
		os.Exit(m.Run())
	case "helped":
		helper := exec.Command("sh", "-c", "sleep 30; echo the helper lives on")
		helper.Stdout = os.Stdout
		if err := helper.Start(); err != nil {
			panic(err)
		}
	case "unbound":
		placewell.Method[int, int]("greeter.Forgotten")
	}
	open := func(_ context.Context, s settings) (*greeter, error) { return &greeter{s}, nil }
	placewell.Main(placewell.DefineWith("greeter", open, placewell.Route("GET /", (*greeter).Serve)))
}

// program returns a command that runs in a new directory with a placewell.toml.
func program(t *testing.T, config string, env ...string) *exec.Cmd {
	t.Helper()
	binary, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), binary)
	cmd.Dir = t.TempDir()
	cmd.Env = append([]string{programEnv + "=good", "PLACEWELL_HTTP=127.0.0.1:0"}, env...)
	if err := os.WriteFile(filepath.Join(cmd.Dir, "placewell.toml"), []byte(config), 0o600); err != nil {
		t.Fatal(err)
	}
	return cmd
}

func TestAloneItFinishesItsRequestsAndCloses(t *testing.T) {
	cmd := program(t, "greeter.greeting = 'hello'")
	stderr, _ := cmd.StderrPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	log := bufio.NewScanner(stderr)
	after := func(marker string) string {
		t.Helper()
		for log.Scan() {
			if _, rest, found := strings.Cut(log.Text(), marker); found {
				return rest
			}
		}
		t.Fatalf("the program never wrote %q", marker)
		return ""
	}
	url, answer := after("url="), make(chan string, 1)
	go func() {
		response, err := http.Get(url)
		if err != nil {
			answer <- err.Error()
			return
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		answer <- string(body)
	}()
	after("arrived")
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if got := <-answer; got != "hello" {
		t.Errorf("got %q", got)
	}
	after("closed")
	if err := cmd.Wait(); err != nil {
		t.Error(err)
	}
}

func TestItDescribesItself(t *testing.T) {
	cmd := program(t, "", control.RoleEnv+"="+control.RoleDescribe)
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	cmd.ExtraFiles = []*os.File{w}
	output, err := cmd.CombinedOutput()
	if w.Close(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	var got control.Program
	if err := json.NewDecoder(r).Decode(&got); err != nil || got.Modules[0].Name != "greeter" ||
		got.Routes[0].Timeout != placewell.DefaultTimeout {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestMistakesStopItWithAReason(t *testing.T) {
	for want, cmd := range map[string]*exec.Cmd{
		"greeter.Forgotten is not bound": program(t, "", programEnv+"=unbound"),
		`did you mean "greeting"?`: program(t, "greeter.greting = 1",
			control.RoleEnv+"="+control.RoleDescribe, control.ConfigEnv+"=placewell.toml"),
		"missing.toml: no such file":    program(t, "", control.ConfigEnv+"=missing.toml"),
		"set PLACEWELL_HTTP to another": program(t, "", "PLACEWELL_HTTP=127.0.0.1"),
		"is not a role":                 program(t, "", control.RoleEnv+"=manager"),
	} {
		if output, _ := cmd.CombinedOutput(); cmd.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), want) {
			t.Errorf("got %v, %q, want %q", cmd.ProcessState, output, want)
		}
	}
}

// Its log is a pipe to its node, and it has modules to close if that is killed.
func TestUnderANodeItOutlivesTheReaderOfItsLog(t *testing.T) {
	cmd := program(t, "", control.RoleEnv+"="+control.RoleAgent)
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	r.Close()
	cmd.Stderr = w
	if err := cmd.Run(); cmd.ProcessState == nil || !cmd.ProcessState.Exited() { // It logs that it has no node.
		t.Errorf("it ended with %v", err)
	}
}

func TestItEndsItsHelpersIfItsNodeHasGone(t *testing.T) {
	cmd := program(t, "", programEnv+"=helped", control.RoleEnv+"="+control.RoleAgent, "PATH="+os.Getenv("PATH"))
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	listener := must.Have(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))(t)
	defer listener.Close()
	port := must.Have(listener.File())(t)
	defer port.Close()
	pair := must.Have(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))(t)
	ours, theirs := os.NewFile(uintptr(pair[0]), "node"), os.NewFile(uintptr(pair[1]), "process")
	defer theirs.Close()
	conn := must.Have(net.FileConn(ours))(t)
	must.Pass(t, ours.Close())
	cmd.ExtraFiles = []*os.File{theirs, port, port}

	node, mux := &rpc.Server{Patient: true}, rpc.NewMux()
	control.StartProcess.Handle(mux, func(context.Context, control.None) (control.Setup, error) {
		node.Close()
		return control.Setup{}, nil
	})
	node.Handle(control.NodeService, nil, mux.Accept)
	go node.ServeConn(conn)
	// The output ends only once the helper has.
	if output, _ := cmd.CombinedOutput(); strings.Contains(string(output), "lives on") || !strings.Contains(string(output), "the node has gone") {
		t.Errorf("it said %q", output)
	}
}
