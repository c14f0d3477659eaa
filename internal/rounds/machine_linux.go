package rounds

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// machine is what rounds need of the kernel.
type machine struct {
	stat *os.File
	text []byte
	// bell is an eventfd in Go's poller. Each write to it is a new event.
	bell    *os.File
	rawBell syscall.RawConn
}

func openMachine() (*machine, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	m := &machine{bell: os.NewFile(uintptr(fd), "rounds")}
	var noPoller, noStat error
	m.rawBell, noPoller = m.bell.SyscallConn()
	m.stat, noStat = os.Open("/proc/stat")
	if err := errors.Join(noPoller, noStat); err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *machine) close() {
	m.bell.Close()
	m.stat.Close()
}

// ticks returns those of the cores that this process may run on. It returns none if
// that is a single core, where rounds would add their wait and shorten no tail.
func (m *machine) ticks() ticks {
	var ours unix.CPUSet
	if unix.SchedGetaffinity(0, &ours) != nil || ours.Count() == 1 {
		return ticks{}
	}
	if m.text == nil {
		m.text = make([]byte, 64<<10)
	}
	n, _ := m.stat.ReadAt(m.text, 0) // it ends in io.EOF
	return parseTicks(m.text[:n], ours.IsSet)
}

// awaitPoll returns once Go has polled the sockets, which it does when nothing can run.
func (m *machine) awaitPoll() {
	one, rung := uint64(1), false
	_ = m.rawBell.Read(func(fd uintptr) bool { // it fails only once closed
		if rung = !rung; !rung {
			return true
		}
		_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
		return errno != 0
	})
}

// hold sleeps without telling Go's scheduler, which would give the processor to a
// thread that polls. A signal only makes the round shorter.
func (*machine) hold(d time.Duration) {
	left := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
}
