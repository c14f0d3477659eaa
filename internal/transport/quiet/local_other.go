//go:build !linux

package quiet

func unpolled(s socket) socket { return s }
