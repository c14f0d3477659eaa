package synth

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Replica is the state of one running module.
type Replica struct{ heap []byte }

// Open allocates and touches a replica's memory, then waits for its start time.
func Open(ctx context.Context, bytes int, start time.Duration) (*Replica, error) {
	return &Replica{heap: touched(bytes)}, Sleep(ctx, start)
}

func touched(bytes int) []byte {
	heap := make([]byte, bytes)
	for i, page := 0, os.Getpagesize(); i < bytes; i += page {
		heap[i] = 1
	}
	return heap
}

// Audit records each run of a method, in one file for each process. A record is
// one write to the kernel before the method works, so it survives SIGKILL.
//
// The file's first line is "audit 1 PARENT-PID", and each further line is
// "ID PATH BUILD UNIX-NANOSECONDS".
type Audit struct {
	Dir string
	// RequestID, if set, gives the framework's ID of a request. A copy of one is a request of its own, and is not recorded.
	RequestID func(context.Context) string

	once sync.Once
	file *os.File
	err  error
}

func (a *Audit) record(ctx context.Context, build, id, path string) error {
	if a.RequestID != nil && strings.HasPrefix(a.RequestID(ctx), "copy-") {
		return nil
	}
	a.once.Do(func() {
		if a.err = os.MkdirAll(a.Dir, 0o700); a.err == nil {
			a.file, a.err = os.CreateTemp(a.Dir, "*.audit")
		}
		if a.err == nil {
			_, a.err = fmt.Fprintf(a.file, "audit 1 %d\n", os.Getppid())
		}
	})
	if a.err != nil {
		return a.err
	}
	line := make([]byte, 0, 128)
	for _, field := range [...]string{id, path, build} {
		line = append(append(line, field...), ' ')
	}
	_, err := a.file.Write(append(strconv.AppendInt(line, time.Now().UnixNano(), 10), '\n'))
	return err
}
