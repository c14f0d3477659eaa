//go:build !linux

package cores

// Read returns no ticks, since only Linux tells.
func Read() Ticks { return Ticks{} }
