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

	"github.com/placewell/placewell/internal/base/redact"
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
		w := exitReason{settings: redact.ParseSettings(nil)}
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
		if got := w.blame(code, []int{0, 1}); got != want || w.words() != words {
			t.Errorf("%s was traced to %d, with the words %q:\n%s", how, got, w.words(), report)
		}
		if got := w.blame(code, []int{2}); got != control.NoModule {
			t.Errorf("%s was traced to %d, which the process did not run", how, got)
		}
	}
}

func TestACrashShowsNoSetting(t *testing.T) {
	settings := redact.ParseSettings([]byte("[front]\nport = 17\nkey = '''the first half\nthe second half'''"), "front.port", "front.key")
	const own, stack = "serving on port 17\n", "\ngoroutine 17 [running]:\nmain.f()\n\t/src/main.go:17\n"
	for _, padding := range []int{0, maxReasonBytes - len("panic: the first")} {
		var w exitReason
		var log strings.Builder
		output := w.watch(&log, settings)
		_, _ = output.Write([]byte(own + "panic: "))
		for piece := range slices.Chunk([]byte(strings.Repeat(".", padding)+"the first half\n\tthe second half\n"+stack), 5) {
			_, _ = output.Write(piece)
		}
		message := "panic: " + strings.Repeat(".", padding) + "[value of front.key]"
		if w.words() != message || log.String() != own+message+"\n\t[value of front.key]\n"+stack {
			t.Errorf("its last words are %q, and its log is:\n%s", w.words(), &log)
		}
	}
}

func TestACrashAfterHalfALineShowsNoSetting(t *testing.T) {
	var log strings.Builder
	output := new(exitReason).watch(&log, redact.ParseSettings([]byte("[front]\nport = 17"), "front.port"))
	_, _ = output.Write([]byte("connecting to 17... panic: no 17\n\tand 17\nagain 17\n"))
	if log.String() != "connecting to 17... panic: no [value of front.port]\n\tand [value of front.port]\nagain 17\n" {
		t.Errorf("its log is:\n%s", &log)
	}
}
