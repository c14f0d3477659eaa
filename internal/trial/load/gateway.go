package load

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/placewell/placewell/internal/trial/history"
)

const (
	connectTimeout = time.Second
	maxBody        = 256 << 20
	// A connection idle for checkIdle is tested before use, and one idle for
	// maxIdle is closed, before the gateway would close it under a request.
	checkIdle = 5 * time.Millisecond
	maxIdle   = 20 * time.Second
	// A client makes at most dialsPerCore connections for each core in dialWindow.
	// Without a limit, a backlog makes every request dial, which costs several
	// times as much as sending it, and so the backlog only grows.
	dialsPerCore = 500
	dialWindow   = 500 * time.Millisecond
)

// gateway is a pool of HTTP/1.1 connections to one address. Unlike
// http.Transport, it never sends a request again, and needs no goroutines.
type gateway struct {
	url, host string
	// avoidUntil is a time.Duration on the client's clock.
	avoidUntil atomic.Int64
	// unhealthy is set while it fails its health checks, if there are any.
	unhealthy atomic.Bool
	// dials has an element for each recent dial of the whole client.
	dials chan struct{}
	// room has an element for each socket of the whole client, which so never runs out of descriptors.
	room chan struct{}
	// handOver passes a connection to a request that waits to dial.
	handOver chan *conn
	// sockets counts its connections, those being made included.
	sockets atomic.Int64

	mu   sync.Mutex
	idle []*conn // the most recently used last
}

type conn struct {
	*net.TCPConn
	in        *bufio.Reader
	idleSince time.Time
}

func newGateway(address string, dials, room chan struct{}) (*gateway, error) {
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "http" || u.Port() == "" {
		return nil, fmt.Errorf("gateway %q is not like http://HOST:PORT", address)
	}
	g := &gateway{url: address, host: u.Host, dials: dials, room: room, handOver: make(chan *conn)}
	g.avoidUntil.Store(-int64(history.Never))
	return g, nil
}

// exchange sends one request on c, and fills in the response's part of a.
func (g *gateway) exchange(c *conn, request []byte, patience time.Duration, a *history.Attempt) {
	reusable, err := c.exchange(request, patience, a)
	switch {
	case errors.Is(err, os.ErrDeadlineExceeded):
		a.Lost, a.Body = history.Silent, []byte(err.Error())
	case err != nil:
		a.Lost, a.Body = history.Broken, []byte(err.Error())
	}
	if reusable {
		g.release(c)
	} else {
		g.close(c)
	}
}

func (g *gateway) close(c *conn) {
	c.Close()
	g.sockets.Add(-1)
	<-g.room
}

func (g *gateway) release(c *conn) {
	select {
	case g.handOver <- c:
		return
	default:
	}
	c.idleSince = time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.room) == cap(g.room) {
		g.close(c) // a request for another gateway may be waiting
	} else if g.idle = append(g.idle, c); c.idleSince.Sub(g.idle[0].idleSince) > maxIdle {
		g.close(g.idle[0]) // left over from a burst
		g.idle = g.idle[1:]
	}
}

func (c *conn) exchange(request []byte, patience time.Duration, a *history.Attempt) (reusable bool, err error) {
	if err := c.SetDeadline(time.Now().Add(patience)); err != nil {
		return false, err
	}
	if _, err := c.Write(request); err != nil {
		return false, err
	}
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return false, err
	}
	defer response.Body.Close()
	var body []byte
	if n := response.ContentLength; n >= 0 && n <= maxBody {
		body = make([]byte, n)
		_, err = io.ReadFull(response.Body, body)
	} else {
		body, err = io.ReadAll(io.LimitReader(response.Body, maxBody))
	}
	if err != nil {
		return false, err
	}
	a.Status, a.Body, a.Outcome = response.StatusCode, body, response.Header.Get("Placewell-Outcome")
	a.Version, a.Original = version(response.Header, "Placewell-Version"), version(response.Header, "Placewell-Original-Version")
	return !response.Close, nil
}

// version is 0 for a header that is missing or not a number.
func version(h http.Header, name string) (v uint64) {
	if text := h.Get(name); text != "" {
		v, _ = strconv.ParseUint(text, 10, 64)
	}
	return v
}

// take returns a connection that is open, or else nil and the right to dial.
func (g *gateway) take() *conn {
	for {
		g.mu.Lock()
		if len(g.idle) == 0 {
			g.mu.Unlock()
			break
		}
		c := g.idle[len(g.idle)-1]
		g.idle = g.idle[:len(g.idle)-1]
		g.mu.Unlock()
		if idle := time.Since(c.idleSince); idle < checkIdle || idle < maxIdle && c.open() {
			return c
		}
		g.close(c)
	}
	select {
	case c := <-g.handOver:
		return c
	case g.dials <- struct{}{}:
		return nil
	}
}

// awaitRoom turns the right to dial into a connection, or else into nil and room for one. Room runs
// out only when the cluster holds that many requests, so the wait is latency and not the generator's lag.
func (g *gateway) awaitRoom() *conn {
	select {
	case g.room <- struct{}{}:
		return nil
	default:
	}
	<-g.dials
	select {
	case c := <-g.handOver:
		return c
	case g.room <- struct{}{}:
	}
	g.dials <- struct{}{}
	return nil
}

func (g *gateway) dial() (*conn, error) {
	if c := g.awaitRoom(); c != nil {
		return c, nil
	}
	dialer := net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	g.sockets.Add(1)
	c, err := dialer.DialContext(context.Background(), "tcp", g.host)
	if err != nil {
		g.sockets.Add(-1)
		<-g.dials
		<-g.room
		return nil, err
	}
	time.AfterFunc(dialWindow, func() { <-g.dials })
	return &conn{TCPConn: c.(*net.TCPConn), in: bufio.NewReaderSize(c, 1024)}, nil
}

// open reports whether an idle connection has neither been closed nor spoken.
func (c *conn) open() (open bool) {
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it fails, open stays false
			var b [1]byte
			_, err := syscall.Read(int(fd), b[:])
			open = errors.Is(err, syscall.EAGAIN)
		})
	}
	return open
}

// closeIdle closes up to most of the connections that have been idle longest, and counts them.
func (g *gateway) closeIdle(most int) int {
	g.mu.Lock()
	defer g.mu.Unlock()
	n := min(most, len(g.idle))
	for _, c := range g.idle[:n] {
		g.close(c)
	}
	g.idle = g.idle[n:]
	return n
}
