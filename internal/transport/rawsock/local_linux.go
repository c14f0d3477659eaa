package rawsock

import (
	"errors"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// local is a Unix socket that wakes its process only for what someone waits for.
//
// Go polls every socket for room to write, and a Unix socket reports room whenever
// its peer reads. Each message would wake its sender once more, which doubles the
// context switches of a call. So Go polls an epoll set for each direction in place of
// the socket, and the set for writing is empty unless a write is stuck.
type local struct {
	near, far net.Addr
	// fd is used only inside a call on one of the sets, which keeps it open.
	fd      int
	in, out watcher
	closing sync.Once
}

// watcher is an epoll set that is readable when its socket is ready. Go's poller
// gives it deadlines, and lets one goroutine at a time wait on it.
type watcher struct {
	*os.File
	raw      syscall.RawConn
	fd       int
	events   uint32
	watching bool
	// attempt is the caller's function, and step is w.try, made once.
	attempt func(fd uintptr) bool
	step    func(set uintptr) bool
	err     error
}

// unpolled returns a socket that takes the place of s, if that is a Unix socket and
// there are descriptors to spare, and otherwise s.
func unpolled(s socket) socket {
	conn, ok := s.(*net.UnixConn)
	if !ok {
		return s
	}
	l := &local{near: s.LocalAddr(), far: s.RemoteAddr()}
	var noCopy error
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(fd uintptr) { l.fd, noCopy = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	}
	if err != nil || noCopy != nil {
		return s
	}
	if l.in.open(l.fd, unix.EPOLLIN) != nil || l.out.open(l.fd, unix.EPOLLOUT) != nil {
		l.Close()
		return s
	}
	conn.Close()
	return l
}

func (w *watcher) open(fd int, events uint32) error {
	set, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(set, true) // which makes Go poll it
	w.File, w.fd, w.events, w.step = os.NewFile(uintptr(set), "epoll"), fd, events, w.try
	if err == nil {
		w.raw, err = w.SyscallConn()
	}
	return errors.Join(err, w.SetReadDeadline(time.Time{})) // fails unless it is polled
}

// until calls attempt until it succeeds, and waits for the socket in between. Calls
// to it must not overlap.
func (w *watcher) until(attempt func(fd uintptr) bool) error {
	w.attempt, w.err = attempt, nil
	err := w.raw.Read(w.step)
	switch {
	case err == nil && w.err == nil:
		return nil
	case err == nil:
		err = os.NewSyscallError("epoll_ctl", w.err)
	case !errors.Is(err, os.ErrDeadlineExceeded):
		err = net.ErrClosed
	}
	return &net.OpError{Net: "unix", Err: err}
}

func (w *watcher) try(set uintptr) bool {
	finished := w.attempt(uintptr(w.fd))
	switch {
	case !finished && !w.watching:
		w.err = unix.EpollCtl(int(set), unix.EPOLL_CTL_ADD, w.fd, &unix.EpollEvent{Events: w.events})
		w.watching = w.err == nil
	case finished && w.watching && w.events == unix.EPOLLOUT:
		w.watching = unix.EpollCtl(int(set), unix.EPOLL_CTL_DEL, w.fd, nil) != nil
	}
	return finished || w.err != nil
}

// A local is its own syscall.RawConn.
func (l *local) SyscallConn() (syscall.RawConn, error) { return l, nil }

func (l *local) Read(attempt func(fd uintptr) bool) error  { return l.in.until(attempt) }
func (l *local) Write(attempt func(fd uintptr) bool) error { return l.out.until(attempt) }

func (l *local) Control(use func(fd uintptr)) error {
	return l.in.raw.Control(func(uintptr) { use(uintptr(l.fd)) })
}

func (l *local) LocalAddr() net.Addr                { return l.near }
func (l *local) RemoteAddr() net.Addr               { return l.far }
func (l *local) SetReadDeadline(t time.Time) error  { return l.in.SetReadDeadline(t) }
func (l *local) SetWriteDeadline(t time.Time) error { return l.out.SetReadDeadline(t) }

func (l *local) SetDeadline(t time.Time) error {
	return errors.Join(l.SetReadDeadline(t), l.SetWriteDeadline(t))
}

func (l *local) CloseWrite() error {
	var err error
	closed := l.Control(func(fd uintptr) { err = unix.Shutdown(int(fd), unix.SHUT_WR) })
	return errors.Join(closed, err)
}

// Close relies on a polled file's Close to wait for the calls on it.
func (l *local) Close() error {
	err := net.ErrClosed
	l.closing.Do(func() { err = errors.Join(l.in.Close(), l.out.Close(), unix.Close(l.fd)) })
	return err
}
