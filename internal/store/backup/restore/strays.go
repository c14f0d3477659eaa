package restore

import (
	"errors"
	"fmt"
	"os"

	"github.com/placewell/placewell/internal/store/kv"
)

// dropStrays leaves out each shard that ran on after the store had been restored without it. The catalog
// does that by its notes of generations, but v0.7.0 made none, so there only the rows can tell.
func (p *Past) dropStrays() error {
	var latest kv.Inspection
	for _, c := range p.copies {
		if c.was.Settings.Generation > latest.Settings.Generation {
			latest = c.was
		}
	}
	for i, c := range p.copies {
		switch {
		case c.was.Settings.Generation == latest.Settings.Generation || c.was.Restore.Attempt == latest.Restore.Attempt || latest.Restore.Attempt == 0:
		case i >= len(latest.Settings.Map.Shards):
			delete(p.copies, i)
			if err := errors.Join(c.Close(), os.RemoveAll(p.dirOf(i))); err != nil {
				return err
			}
		case len(c.was.Keeps) > 0:
			return fmt.Errorf("as of %v, the backup has shard %d from an earlier generation than the others; choose another instant", p.At, i+1)
		}
	}
	return nil
}
