package supervisor

import "bytes"

const longestWords = 300

// lastWords watches a process's output for the line that best explains its
// exit: the start of a Go crash report, or else the last line.
type lastWords struct {
	line    string
	crashed bool
}

func (w *lastWords) Write(p []byte) (int, error) {
	for line := range bytes.Lines(p) {
		crash := bytes.HasPrefix(line, []byte("panic: ")) || bytes.HasPrefix(line, []byte("fatal error: "))
		if line = bytes.TrimSpace(line); len(line) > 0 && (crash || !w.crashed) {
			w.line, w.crashed = string(bytes.ToValidUTF8(line[:min(len(line), longestWords)], nil)), crash
		}
	}
	return len(p), nil
}
