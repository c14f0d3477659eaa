//go:build !linux

package rawsock

// KeepWindow does nothing, since it relies on how Linux behaves.
func KeepWindow(uintptr) {}
