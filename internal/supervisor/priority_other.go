//go:build !linux

package supervisor

// A node runs only on Linux. These let the command be built for an operator's Mac.

func (*process) setExpendable(bool) {}

func (*process) yield() {}
