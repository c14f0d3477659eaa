package enrol

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

// Restored managers accept no old join token while a store server may know that it was revoked. A server that has lost its disk knows
// nothing, but has no certificate with which to say so. So until it has joined, it answers each connection to its address with rpc.BlankWord.

// JoinAt is Join for a store server, which is to serve on listener afterwards.
func (m Member) JoinAt(ctx context.Context, listener *net.TCPListener) (*pki.Credential, error) {
	if _, err := os.Stat(m.certificatePath(m.File.Role)); !errors.Is(err, os.ErrNotExist) {
		return m.Join(ctx)
	}
	var answering sync.WaitGroup
	answering.Go(func() {
		for {
			switch conn, err := listener.Accept(); {
			case err == nil:
				go sayBlank(conn)
			case errors.Is(err, os.ErrDeadlineExceeded), errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(checkEvery) // out of descriptors, most likely
			}
		}
	})
	credential, err := m.Join(ctx)
	err = errors.Join(err, listener.SetDeadline(time.Now()))
	answering.Wait()
	return credential, errors.Join(err, listener.SetDeadline(time.Time{}))
}

// sayBlank lets the caller close first, since a reset could overtake the word. A caller that misses it asks again.
func sayBlank(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(askTimeout))
	_, _ = io.WriteString(conn, rpc.BlankWord)
	_, _ = io.Copy(io.Discard, conn)
}
