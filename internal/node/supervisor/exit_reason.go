package supervisor

import (
	"bytes"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/cluster/control"
)

const (
	maxReasonBytes = 300
	// maxReportBytes bounds the bytes of a crash report that are kept. Go prints at most a
	// hundred frames of a goroutine, and the one that crashed comes first.
	maxReportBytes = 64 << 10
)

// exitReason watches a process's output for the line that best explains its
// exit: the start of a Go crash report, or else the last line.
type exitReason struct {
	line    string
	crashed bool
	// report is the output from the start of the latest crash report.
	report []byte
}

func (w *exitReason) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		crash := bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: "))
		if crash {
			w.report = w.report[:0]
		}
		if crash || w.crashed {
			w.report = append(w.report, line[:min(len(line), maxReportBytes-len(w.report))]...)
		}
		if line = bytes.TrimSpace(line); len(line) > 0 && (crash || !w.crashed) {
			w.line, w.crashed = string(bytes.ToValidUTF8(line[:min(len(line), maxReasonBytes)], nil)), crash
		}
	}
	// Go writes a report a few words at a time, so its first line may have come in pieces.
	if first, _, _ := bytes.Cut(w.report, []byte("\n")); w.crashed {
		w.line = string(bytes.ToValidUTF8(bytes.TrimSpace(first[:min(len(first), maxReasonBytes)]), nil))
	}
	return len(p), nil
}

// blame returns that of the modules with the innermost frame on the goroutine that crashed, or
// failing that the one that started it. It returns control.NoModule if there is none,
// and for a lack of memory, which strikes whoever allocates next.
func (w *exitReason) blame(code control.Code, modules []int) int {
	_, trace, _ := strings.Cut(string(w.report), "\ngoroutine ")
	if strings.HasPrefix(w.line, "fatal error: ") && strings.Contains(w.line, "memory") {
		return control.NoModule
	}
	trace, _, _ = strings.Cut(trace, "\n\n")
	for line := range strings.Lines(trace) {
		function, creator := strings.CutPrefix(strings.TrimSuffix(line, "\n"), "created by ")
		if creator {
			function, _, _ = strings.Cut(function, " in goroutine ")
		} else {
			function = function[:max(strings.LastIndexByte(function, '('), 0)]
		}
		if module := code.Owner(function); slices.Contains(modules, module) {
			return module
		}
	}
	return control.NoModule
}
