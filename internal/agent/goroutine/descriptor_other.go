//go:build !amd64 && !arm64

package goroutine

func descriptor() uintptr { return 0 }
