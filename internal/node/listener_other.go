//go:build !linux

package node

import (
	"errors"
	"net"
)

func setPortState(net.Listener, portState) error { return errors.ErrUnsupported }

func ignoredConnections(net.Listener) int { return 0 }

func delayAcknowledgements(net.Listener) {}
