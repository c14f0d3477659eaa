package replica

import (
	"bytes"
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/transport/rpc"
)

// A slowConn writes about 800 KB a second.
type slowConn struct{ net.Conn }

func (c slowConn) Write(p []byte) (written int, err error) {
	for piece := range slices.Chunk(p, 8<<10) {
		n, err := c.Conn.Write(piece)
		if written += n; err != nil {
			return written, err
		}
		time.Sleep(time.Duration(n) * 1250 * time.Nanosecond)
	}
	return written, nil
}

// It is not parallel, since beside other tests its large write stalls, and the leader gives way.
func TestACommandThatTakesSecondsToCrossItsLinksCommits(t *testing.T) {
	c := newGroup(t, 3, func(config *Config) {
		config.LogBytes = 8 << 20
		config.Dialer = &rpc.Dialer{Credential: config.Dialer.Credential, Network: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return slowConn{conn}, err
		}}
	})
	// A busy host may depose one leader or two. Heartbeats that wait behind the command would depose each.
	var err error
	for range 3 {
		if _, err = c.leader().Propose(c.ctx, Proposal{Command: append([]byte("key="), bytes.Repeat([]byte{1}, 2<<20)...)}); err == nil {
			return
		}
	}
	t.Error(err)
}
