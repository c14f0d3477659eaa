//go:build !linux

package rounds

import (
	"errors"
	"time"
)

type machine struct{}

func openMachine() (*machine, error) { return nil, errors.ErrUnsupported }

func (*machine) close()             {}
func (*machine) ticks() ticks       { return ticks{} }
func (*machine) awaitPoll()         {}
func (*machine) hold(time.Duration) {}
