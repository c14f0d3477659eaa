package supervisor

import (
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/placewell/placewell/internal/cluster/control"
)

const crashEnv = "SUPERVISOR_TEST_CRASH"

// These two stand for modules. The bystander calls the culprit.
type (
	bystander      struct{}
	culprit[T any] struct{}
)

//go:noinline
func (*bystander) call(f func()) { f() }

//go:noinline
func (c *culprit[T]) crash(how string) {
	switch how {
	case "goroutine":
		go func() { panic("unlucky") }()
	case "library":
		go strings.Repeat("x", -1)
	case "overflow":
		debug.SetMaxStack(1 << 20)
		c.crash(how)
	case "fatal":
		new(sync.Mutex).Unlock()
	case "exit":
		os.Exit(3)
	}
	select {}
}

func TestACrashIsTracedToItsModule(t *testing.T) {
	if how := os.Getenv(crashEnv); how != "" {
		new(bystander).call(func() { new(culprit[int]).crash(how) })
	}
	code := control.Code{}
	for module, function := range []any{(*bystander).call, (*culprit[int]).crash} {
		code.Claim(module, runtime.FuncForPC(reflect.ValueOf(function).Pointer()).Name())
	}
	for how, words := range map[string]string{
		"goroutine": "panic: unlucky", "library": "panic: strings: negative Repeat count",
		"overflow": "fatal error: stack overflow", "fatal": "fatal error: sync: unlock of unlocked mutex", "exit": "",
	} {
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env = append(os.Environ(), crashEnv+"="+how)
		report, _ := cmd.CombinedOutput()
		var w exitReason
		// The report's first words come in one write, and the rest in any pieces.
		start := max(strings.Index(string(report), "panic: "), strings.Index(string(report), "fatal error: "), 0)
		_, _ = w.Write(report[:start])
		for piece := range slices.Chunk(report[start:], 16) {
			_, _ = w.Write(piece)
		}
		want := 1
		if how == "exit" {
			want = control.NoModule
		}
		if got := w.blame(code, []int{0, 1}); got != want || w.line != words {
			t.Errorf("%s was traced to %d, with the words %q:\n%s", how, got, w.line, report)
		}
		if got := w.blame(code, []int{2}); got != control.NoModule {
			t.Errorf("%s was traced to %d, which the process did not run", how, got)
		}
	}
}
