//go:build !linux

package host

func yieldCPU() (restore func()) { return func() {} }

func lowerPriority() {}
