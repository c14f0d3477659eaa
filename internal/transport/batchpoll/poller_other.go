//go:build !linux

package batchpoll

import (
	"errors"
	"time"
)

type poller struct{ eventFDs []*eventFD }

type eventFD struct{}

func openPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) close()      {}
func (*eventFD) awaitPoll() {}
func hold(time.Duration)    {}
