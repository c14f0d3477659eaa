//go:build !linux

package garbage

// Expect does nothing, since only Linux has transparent huge pages.
func Expect(int64) {}
