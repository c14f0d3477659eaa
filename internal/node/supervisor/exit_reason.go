package supervisor

import (
	"bytes"
	"io"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/base/redact"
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
	settings *redact.Settings
	// line is as the process wrote it.
	line    string
	crashed bool
	// report is the output from the start of the latest crash report.
	report []byte
}

// watch returns the writer for the output of a process that has the given settings, which goes on to log.
func (w *exitReason) watch(log io.Writer, settings *redact.Settings) io.Writer {
	w.settings = settings
	return io.MultiWriter(&crashFilter{to: log, settings: settings}, w)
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
			w.line, w.crashed = string(line), crash
		}
	}
	// Go writes a report a few words at a time, so its first line may have come in pieces.
	if first, _, _ := bytes.Cut(w.report, []byte("\n")); w.crashed {
		w.line = string(bytes.TrimSpace(first))
	}
	return len(p), nil
}

// crashReportIn returns where a crash report may begin in a line, or -1. One follows whatever the program had printed last, even half a line.
func crashReportIn(line []byte) int {
	if start := bytes.Index(line, []byte("panic: ")); start >= 0 {
		return start
	}
	return bytes.Index(line, []byte("fatal error: "))
}

// words returns the start of the line, as an operator may see it.
func (w *exitReason) words() string {
	return strings.ToValidUTF8(w.settings.HideStart([]byte(w.line), maxReasonBytes), "")
}

// A crashFilter hides the settings in the message of a crash report, which Go prints past any logger. The program's other lines pass unchanged.
type crashFilter struct {
	to       io.Writer
	settings *redact.Settings
	partial  []byte
	// inMessage is set while the lines are those of such a message. Go indents all but the first.
	inMessage bool
	// inLine is set if the start of the present line has been passed on, for its length.
	inLine bool
}

func (f *crashFilter) Write(p []byte) (int, error) {
	for piece := range bytes.Lines(p) {
		f.partial = append(f.partial, piece...)
		ended := bytes.HasSuffix(piece, []byte("\n"))
		if !ended && len(f.partial) < maxReportBytes {
			break
		}
		line, start := f.partial, 0
		if continues := f.inMessage && (f.inLine || line[0] == '\t'); !continues {
			start = crashReportIn(line)
			f.inMessage = start >= 0
		}
		if f.inMessage {
			line = append(line[:start], f.settings.HideText(string(line[start:]))...)
		}
		f.partial, f.inLine = f.partial[:0], !ended
		if _, err := f.to.Write(line); err != nil {
			return 0, err
		}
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
