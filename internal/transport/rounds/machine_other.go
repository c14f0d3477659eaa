//go:build !linux

package rounds

import (
	"errors"
	"time"
)

type machine struct{ bells []*bell }

type bell struct{}

func openMachine() (*machine, error) { return nil, errors.ErrUnsupported }

func (*machine) close()  {}
func (*bell) awaitPoll() {}
func hold(time.Duration) {}
