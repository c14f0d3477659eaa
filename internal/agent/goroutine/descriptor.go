//go:build amd64 || arm64

package goroutine

// descriptor returns the address of the runtime's record of the goroutine, which
// never moves. Nothing is read from it.
func descriptor() uintptr
