//go:build !linux

package host

func yieldCPU() {}
