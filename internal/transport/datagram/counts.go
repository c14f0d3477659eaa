package datagram

import "sync/atomic"

// counts are for the whole process, as the kernel's counts of TCP's segments are for the host.
var counts struct{ all, lost atomic.Int64 }

// Counts returns how many datagrams this process has sent and received, and how many losses it has
// met in either direction. A run of lost datagrams counts once, so a peer that stalls adds little.
func Counts() (all, lost int64) { return counts.all.Load(), counts.lost.Load() }
