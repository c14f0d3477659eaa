//go:build !linux

package host

func yield(work func() error) error { return work() }
