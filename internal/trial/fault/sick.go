package fault

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"

	"github.com/placewell/placewell/internal/trial/local"
	"github.com/placewell/placewell/internal/trial/synth"
	"github.com/placewell/placewell/internal/trial/workload"
)

// sicken leaves a file for the program's processes on each machine. A sickness of some
// machines lasts as long as the processes that it struck, so only the runtime can cure it.
func sicken(machines []*local.Member, e workload.Event, number int) (undo func() error, err error) {
	text, err := json.Marshal(synth.Illness{
		Module: e.Module, How: e.How, Percent: *e.Percent, MiBPerS: e.MiBPerS, OfProcess: e.Who.Kind == workload.Machines,
	})
	if err != nil {
		return nil, err
	}
	each := func(f func(path string) error) error {
		return atOnce(machines, func(m *local.Member) error {
			if m.Remote {
				return nil
			}
			return f(filepath.Join(m.SickDir(), strconv.Itoa(number)+synth.IllnessSuffix))
		})
	}
	return func() error { return each(os.Remove) }, each(func(path string) error {
		return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), renameio.WriteFile(path, text, 0o600))
	})
}
