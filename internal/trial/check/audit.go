package check

import (
	"bufio"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
)

// auditor compares the execution logs with the fates of the requests.
type auditor struct {
	Violations
	timeline *history.Timeline
	requests map[string]*executions
	seed     maphash.Seed
	total    int64
}

type executions struct {
	Fate
	// ranOn is the build of the first execution read, and paths holds a hash of each.
	ranOn string
	paths []uint64
}

// Audit checks the execution logs in dir, and returns how many runs they record.
func (v Violations) Audit(dir string, e *Evidence, t *history.Timeline) (runs int64, err error) {
	a := auditor{Violations: v, timeline: t, requests: map[string]*executions{}, seed: maphash.MakeSeed()}
	for id, fate := range e.Fates {
		a.requests[id] = &executions{Fate: fate, ranOn: fate.Build}
	}
	files, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return 0, err
	}
	for _, entry := range files {
		file, err := os.Open(filepath.Join(dir, entry.Name()))
		if err != nil {
			return 0, err
		}
		if err := errors.Join(a.read(file), file.Close()); err != nil {
			return 0, fmt.Errorf("%s: %w", file.Name(), err)
		}
	}
	for id, x := range a.requests {
		if ran := len(x.paths); ran > x.Runs || x.Build != "" && ran < x.Runs {
			v.add(NeverWrong, "%s ran %d methods; a whole run has %d", id, ran, x.Runs)
		}
	}
	return a.total, nil
}

func (a *auditor) read(log io.Reader) error {
	in := bufio.NewReaderSize(log, 1<<16)
	var cutOffs []history.CutOff
	for n := 1; ; n++ {
		raw, err := in.ReadSlice('\n')
		if errors.Is(err, io.EOF) {
			return nil // a line without its end was never followed by the run
		} else if err != nil {
			return err
		}
		fields := strings.Fields(string(raw))
		var number int64
		if len(fields) > 0 {
			number, err = strconv.ParseInt(fields[len(fields)-1], 10, 64)
		}
		switch {
		case err == nil && n == 1 && len(fields) == 3 && fields[0] == "audit" && fields[1] == "1":
			cutOffs = slices.DeleteFunc(slices.Clone(a.timeline.CutOffs), func(c history.CutOff) bool { return int64(c.PID) != number })
		case err == nil && n > 1 && len(fields) == 4:
			a.ran(fields[0], fields[1], fields[2], time.Unix(0, number).Sub(a.timeline.Origin), cutOffs)
		default:
			return fmt.Errorf("line %d is not part of an execution log of format 1", n)
		}
	}
}

func (a *auditor) ran(id, path, build string, at time.Duration, cutOffs []history.CutOff) {
	a.total++
	for _, c := range cutOffs {
		if at > c.Start+Lease+leaseSlack && at < c.End {
			a.add(LeaseEnds, "%s was cut off at %.1fs, and ran %s of %s at %.3fs", c.Gateway, c.Start.Seconds(), path, id, at.Seconds())
		}
	}
	x, hash := a.requests[id], maphash.String(a.seed, path)
	switch {
	case x == nil:
		a.add(NeverWrong, "%s ran, but no client sent it", id)
		return
	case x.Refused:
		a.add(NoEffect, "%s was refused, but ran %s at %.3fs", id, path, at.Seconds())
	case slices.Contains(x.paths, hash):
		a.add(AtMostOnce, "%s ran %s twice, once at %.3fs", id, path, at.Seconds())
		return
	case x.ranOn == "":
		x.ranOn = strings.Clone(build)
	case x.ranOn != build:
		a.add(OneVersion, "%s ran on %s, but %s of it on %s", id, x.ranOn, path, build)
	}
	x.paths = append(x.paths, hash)
}
