package manager

// A lock is a mutex that may be held across the network. Waiting for a channel,
// unlike waiting for a sync.Mutex, lets the time of a simulation pass.
type lock chan struct{}

func newLock() lock { return make(lock, 1) }

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }
