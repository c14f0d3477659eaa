//go:build !linux

package traffic

// Threads cannot be told apart here, so a sample includes the run's local calls.
func threadID() int64 { return 0 }

func threadWaits() int64 { return 0 }
