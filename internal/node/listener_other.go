//go:build !linux

package node

import (
	"errors"
	"net"
)

func ignoreNewConnections(net.Listener) error { return errors.ErrUnsupported }
