//go:build !linux

package node

import (
	"net"
	"time"
)

func answerHandshakes(net.Listener, float64) error { return nil }

func handshakeTime(net.Conn) (_ time.Duration, known bool) { return 0, false }

func hungUp(net.Conn) bool { return false }

func growDescriptors(net.Listener) {}

func delayAcknowledgements(net.Listener) {}

func droppedHandshakes(net.Listener) uint32 { return 0 }
