package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/manager/admin"
)

// quietFor is the least time between two lines about one state of a rollout.
const quietFor = time.Second

// errDoubtful ends a deploy with doubtfulStatus, by which a script can tell that the new version still serves.
var errDoubtful = errors.New("serves, but could not be called good")

const doubtfulStatus = 3

// follow prints a line for each step of a rollout, and for what it waits for.
func follow(ctx context.Context, out io.Writer, dryRun bool, roll func(progress func(admin.Rollout)) (admin.Rollout, error)) error {
	lines := &progress{out: out, began: time.Now()}
	r, err := roll(lines.update)
	lines.end()
	switch {
	case errors.Is(err, admin.ErrBad):
	case err != nil && ctx.Err() != nil && r.Version != 0:
		return fmt.Errorf("interrupted, but the rollout of version %d goes on; `placewell abort` drops it before its cut", r.Version)
	case err == nil && dryRun:
		printWarnings(out, r)
		fmt.Fprintf(out, "every check passed; it would be version %d\n%s\n", r.Version, printable(r.Reason))
	case err == nil && r.Undone != 0 && !r.Rollback:
		return fmt.Errorf("version %d was overtaken by a rollback, version %d", r.Version, r.Undone)
	case err == nil && r.Undone != 0:
		fmt.Fprintf(out, "warning: version %d was overtaken by a rollback, version %d\n", r.Version, r.Undone)
	case err == nil && r.Verdict == admin.Doubtful:
		return fmt.Errorf("version %d %w: %s\nlook into it; `placewell rollback` goes back", r.Version, errDoubtful, printable(r.Evidence))
	case err == nil && r.Verdict == admin.Untested:
		fmt.Fprintf(out, "version %d serves, but is untested: %s\nthe managers go on watching it, and `placewell status` will show any trouble\n", r.Version, printable(r.Evidence))
	case err == nil && r.Verdict != "":
		fmt.Fprintf(out, "version %d stands: %s\n", r.Version, printable(r.Evidence))
	}
	return err
}

func printWarnings(out io.Writer, r admin.Rollout) {
	for line := range strings.Lines(r.Warning) {
		fmt.Fprintln(out, "warning:", printable(strings.TrimSuffix(line, "\n")))
	}
}

// progress prints a new state at once. A new reason within a state may wait, and be
// overtaken, but the one that lasts is always printed.
type progress struct {
	out   io.Writer
	began time.Time

	mu            sync.Mutex
	latest, shown admin.Rollout
	shownAt       time.Time
}

func (p *progress) update(r admin.Rollout) {
	p.mu.Lock()
	if p.latest.Version == 0 {
		printWarnings(p.out, r)
	}
	if p.latest.Tried == "" {
		for line := range strings.Lines(r.Tried) {
			fmt.Fprintln(p.out, printable(strings.TrimSuffix(line, "\n")))
		}
	}
	p.latest = r
	p.mu.Unlock()
	if !p.print() {
		time.AfterFunc(quietFor, func() { p.print() })
	}
}

// print reports whether the latest news has been printed.
func (p *progress) print() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	r := p.latest
	if r.Version == p.shown.Version && r.State == p.shown.State && (r.Reason == p.shown.Reason || time.Since(p.shownAt) < quietFor) {
		return r.Reason == p.shown.Reason
	}
	p.shown, p.shownAt = r, time.Now()
	fmt.Fprintf(p.out, "%5.1fs  version %d  %-9s  %s\n", time.Since(p.began).Seconds(), r.Version, r.State, printable(r.Reason))
	return true
}

// end drops what has not been printed.
func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.latest = p.shown
}
