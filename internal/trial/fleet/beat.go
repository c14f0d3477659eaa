package fleet

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/placewell/placewell/internal/trial/local"
)

const (
	// lostAfter is how long a host goes on without an answer from the first.
	lostAfter = time.Minute
	// keptLogBytes is shared by the ends of a host's logs.
	keptLogBytes = 192 << 10
)

// keepBeating reports each second, and at once if the host has failed.
func (h *Host) keepBeating(ctx context.Context, failed <-chan error) error {
	told := map[*local.Member]bool{}
	for tick := time.Tick(time.Second); ; {
		var b beat
		var err error
		select {
		case <-ctx.Done():
			return nil
		case err = <-failed:
		case <-tick:
			b.Sample, err = h.sampler.next()
		}
		if err != nil {
			b.Trouble = err.Error()
		}
		for _, m := range h.site.members[h.Index] {
			if err := m.Err(); err != nil && !told[m] {
				told[m], b.Crashes = true, append(b.Crashes, err.Error())
			}
		}
		asking, cancel := context.WithTimeoutCause(ctx, lostAfter, errors.New("the first host has gone"))
		err = h.link.ask(asking, "beat", b, new(struct{}))
		if cancel(); err != nil {
			return err
		}
	}
}

// keepLogs copies the end of each log to Out. The whole logs stay under Data, so a failure here loses nothing.
func (h *Host) keepLogs() {
	paths, _ := filepath.Glob(filepath.Join(h.dir(), "logs", "*.log"))
	if h.Out == "" || os.MkdirAll(h.Out, 0o755) != nil {
		return
	}
	for _, path := range paths {
		if log, err := os.Open(path); err == nil {
			_, _ = log.Seek(-int64(keptLogBytes/len(paths)), io.SeekEnd) // a shorter log is kept whole
			end, _ := io.ReadAll(log)
			_ = os.WriteFile(filepath.Join(h.Out, filepath.Base(path)), end, 0o644)
			log.Close()
		}
	}
}
