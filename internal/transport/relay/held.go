package relay

// Held returns the part of the response's body that has not been sent, which on an Atomic route is all of it.
// It is valid until the Runner returns.
func (x *Exchange) Held() []byte {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.pending.B[x.headSize:]
}
