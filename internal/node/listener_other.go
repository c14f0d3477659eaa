//go:build !linux

package node

import (
	"errors"
	"net"

	"github.com/placewell/placewell/internal/gateway/overload"
)

func setPortState(net.Listener, overload.Connections) error { return errors.ErrUnsupported }

func ignoredConnections(net.Listener) int { return 0 }

func delayAcknowledgements(net.Listener) {}
