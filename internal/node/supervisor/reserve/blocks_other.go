//go:build !linux

package reserve

import (
	"errors"
	"time"
)

// A node runs only on Linux. These let the command be built for an operator's Mac.

type blocks struct{}

func mapBlocks(int64) (*blocks, error) { return nil, errors.ErrUnsupported }

func (*blocks) size() int64 { return 0 }

func (*blocks) unmap() {}

func (*blocks) shrink(int64) {}

func (*blocks) grow(int64, time.Duration) (time.Duration, error) { return 0, nil }

func (*blocks) forgetDiscarded() bool { return false }

func hasFreeMemory() bool { return false }
