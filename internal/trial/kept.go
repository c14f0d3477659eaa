package trial

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/placewell/placewell/internal/trial/check"
	"github.com/placewell/placewell/internal/trial/history"
	"github.com/placewell/placewell/internal/trial/meet"
	"github.com/placewell/placewell/internal/trial/program"
	"github.com/placewell/placewell/internal/trial/report"
)

// The files that the parts of a trial on real machines leave for one another.
const (
	buildFile = "build.json"
	runFile   = "run.json"
	readsFile = "reads.evidence"
	format    = 1
)

// kept is the contents of buildFile and runFile.
type kept struct {
	Format int
	Settings
	// Hosts counts the evidence files, the conductor's own included.
	Hosts    int
	Timeline history.Timeline
}

func (k *kept) save(path string) error {
	k.Format = format
	text, err := json.Marshal(k)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o644)
}

func (k *kept) load(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, k); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if k.Format != format {
		return fmt.Errorf("%s has format %d, but this trial reads format %d", path, k.Format, format)
	}
	return nil
}

// Build puts the placewell command and every build of the program in dir. If
// auditDir is set, each machine logs its executions there.
func Build(ctx context.Context, s Settings, dir, auditDir string) error {
	s.Machines, s.Rate, s.TimeScale, s.Audit = 1, 1, 1, auditDir != "" // the traffic is chosen later
	w, err := s.Workload()
	if err != nil {
		return err
	}
	if err := program.Compile(ctx, w, dir, auditDir); err != nil {
		return err
	}
	return (&kept{Settings: s}).save(filepath.Join(dir, buildFile))
}

func mergeEvidence(dir string, hosts int) (*check.Evidence, error) {
	var paths []string
	for share := range hosts {
		paths = append(paths, meet.File(dir, share))
	}
	return check.MergeFiles(paths)
}

// OutsideFault is a fault that something other than the trial caused.
type OutsideFault struct {
	Do     string `json:"do"`
	Target string `json:"target"`
	// Start and End are Unix times by the conductor's clock. Without End it never healed.
	Start float64 `json:"start"`
	End   float64 `json:"end"`
	// Machines lists the machines that it struck, if it struck nothing else, each by
	// its name, its IP address or its gateway's URL.
	Machines []string `json:"machines"`
	// CutOff lists the gateways' URLs of machines that could not reach the managers.
	CutOff []string `json:"cut_off"`
	// Tolerated is as in history.Fault.
	Tolerated bool `json:"tolerated"`
}

// Recheck is what only becomes known after Conduct has returned.
type Recheck struct {
	// Dir is what Conduct wrote.
	Dir    string
	Faults []OutsideFault
	// AuditDir, if set, holds the execution logs of all machines.
	AuditDir string
	// CPU, if not 0, is what all servers used during the traffic.
	CPU time.Duration
}

// Run merges the evidence again, and checks it.
func (r Recheck) Run() (*report.Report, error) {
	var k kept
	if err := k.load(filepath.Join(r.Dir, runFile)); err != nil {
		return nil, err
	}
	w, err := k.Workload()
	if err != nil {
		return nil, err
	}
	if r.AuditDir != "" && !k.Audit {
		return nil, errors.New("this run's program was built without --audit-dir")
	}
	t := &k.Timeline
	since := func(unix float64) time.Duration { return time.UnixMicro(int64(unix * 1e6)).Sub(t.Origin) }
	for i, f := range r.Faults {
		if f.Start <= 0 || f.End != 0 && f.End < f.Start {
			return nil, fmt.Errorf("fault %d needs a start, and an end that is not before it", i)
		}
		start, healed, until := since(f.Start), since(f.Start), history.Never
		if f.End != 0 {
			healed, until = since(f.End), since(f.End)
		}
		fault := history.Fault{Do: f.Do, Target: f.Target, Start: start, End: healed, Tolerated: f.Tolerated, Confined: len(f.Machines) > 0}
		for _, place := range f.Machines {
			at := slices.IndexFunc(t.Machines, func(m history.Machine) bool { return m.Is(place) })
			if at < 0 {
				return nil, fmt.Errorf("fault %d struck %q, which is no machine's name, IP address or gateway in %s", i, place, runFile)
			}
			fault.Members, fault.Machines = append(fault.Members, t.Machines[at].Name), append(fault.Machines, t.Machines[at])
		}
		t.Faults = append(t.Faults, fault)
		for _, gateway := range f.CutOff {
			t.CutOffs = append(t.CutOffs, history.CutOff{Gateway: gateway, Start: start, End: until})
		}
	}
	slices.SortStableFunc(t.Faults, func(a, b history.Fault) int { return cmp.Compare(a.Start, b.Start) })
	if r.CPU != 0 {
		t.CPU = map[string]time.Duration{"all": r.CPU}
	}
	evidence, err := mergeEvidence(r.Dir, k.Hosts)
	if err != nil {
		return nil, err
	}
	reads, err := check.LoadFile(filepath.Join(r.Dir, readsFile))
	if err != nil {
		return nil, err
	}
	return k.judge(w, evidence, reads, t, r.AuditDir)
}
