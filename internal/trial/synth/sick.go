package synth

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// The ways in which a module can be sick.
const (
	// Blocks makes a call wait for ever, whatever its context says.
	Blocks = "blocks"
	// Deadlocks makes a call take the module's lock and keep it, so that every later call waits too.
	Deadlocks = "deadlocks"
	// Spins makes a call compute for ever.
	Spins = "spins"
	// Panics makes a call start a goroutine that panics, which ends the process.
	Panics = "panics"
	// Grows makes the module's calls keep ever more memory.
	Grows = "grows"
)

const (
	// SickEnv names the directory in which a trial leaves a machine's illnesses.
	SickEnv = "TRIAL_SICK_DIR"
	// IllnessSuffix ends the name of each such file.
	IllnessSuffix = ".json"
	watchEvery    = 100 * time.Millisecond
)

// Illness is the contents of one such file.
type Illness struct {
	Module, How string
	// Percent is the share of calls that suffer, unless it grows.
	Percent, MiBPerS float64
	// OfProcess makes it strike only the processes that run when it begins, and for as long as they do.
	OfProcess bool
}

// Sickness holds the illnesses of one process.
type Sickness struct {
	illnesses atomic.Pointer[[]*illness]
	// locked holds the names of the modules that have deadlocked.
	locked sync.Map
}

type illness struct {
	Illness
	path string

	mu    sync.Mutex
	since time.Time
	kept  [][]byte
	bytes int
}

// NewSickness starts to watch the directory that SickEnv names.
func NewSickness() *Sickness {
	s := new(Sickness)
	s.illnesses.Store(new([]*illness))
	if dir := os.Getenv(SickEnv); dir != "" {
		earlier := list(dir)
		go func() {
			for ; ; time.Sleep(watchEvery) {
				s.update(list(dir), earlier)
			}
		}()
	}
	return s
}

func list(dir string) []string {
	paths, _ := filepath.Glob(filepath.Join(dir, "*"+IllnessSuffix)) // an odd directory has no illnesses
	return paths
}

// update takes the files that exist now, and those that did before the process began.
func (s *Sickness) update(paths, earlier []string) {
	now := slices.DeleteFunc(slices.Clone(*s.illnesses.Load()), func(i *illness) bool {
		return !i.OfProcess && !slices.Contains(paths, i.path)
	})
	for _, path := range paths {
		if slices.ContainsFunc(now, func(i *illness) bool { return i.path == path }) {
			continue
		}
		i := &illness{path: path}
		text, _ := os.ReadFile(path) // it may just have healed
		if json.Unmarshal(text, &i.Illness) == nil && (!i.OfProcess || !slices.Contains(earlier, path)) {
			now = append(now, i)
		}
	}
	s.illnesses.Store(&now)
}

// suffer does to one call of "module.method" what its module's illnesses do.
func (s *Sickness) suffer(method string) {
	module, _, _ := strings.Cut(method, ".")
	if _, locked := s.locked.Load(module); locked {
		select {}
	}
	for _, i := range *s.illnesses.Load() {
		switch {
		case i.Module != module:
		case i.How == Grows:
			i.grow()
		case rand.Float64()*100 >= i.Percent:
		case i.How == Panics:
			go panic("module " + module + " is sick on purpose")
		case i.How == Spins:
			for {
				work(1<<20, 1)
			}
		case i.How == Deadlocks:
			s.locked.Store(module, true)
			select {}
		default:
			select {}
		}
	}
}

// grow allocates in a call, as a leak would, and touches every page.
func (i *illness) grow() {
	i.mu.Lock()
	defer i.mu.Unlock()
	if i.since.IsZero() {
		i.since = time.Now()
	}
	if more := int(time.Since(i.since).Seconds()*i.MiBPerS*(1<<20)) - i.bytes; more > 0 {
		i.kept, i.bytes = append(i.kept, touched(more)), i.bytes+more
	}
}
