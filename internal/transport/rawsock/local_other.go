//go:build !linux

package rawsock

func unpolled(s socket) socket { return s }
