// Package diskspace says how much of a disk must stay free. The servers and a node may share one, so they must agree on that.
package diskspace

// MaxReserve is the reserve of any disk but a small one.
const MaxReserve = 256 << 20

// Reserve returns the free space below which a disk of the given size is nearly full, and its replicas take no
// new writes. What is left is for commands under way, and for compactions that free space.
func Reserve(size uint64) uint64 { return min(MaxReserve, size/10) }
