//go:build !linux

package quiet

// KeepWindow does nothing, since it relies on how Linux behaves.
func KeepWindow(uintptr) {}
