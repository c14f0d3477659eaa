//go:build !linux

package gateway

import "net"

func stateOf(*net.TCPConn) (_ socketState, open bool) { return socketState{}, false }
