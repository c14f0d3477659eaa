package batchpoll

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// poller is what batched polling needs of the kernel.
type poller struct {
	eventFDs []*eventFD // one for each processor
}

func openPoller() (*poller, error) {
	var err error
	m := new(poller)
	for err == nil && len(m.eventFDs) < maxProcessors {
		b := new(eventFD)
		m.eventFDs, err = append(m.eventFDs, b), b.open()
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *poller) close() {
	for _, b := range m.eventFDs {
		b.file.Close()
	}
}

// eventFD is an eventfd in Go's poller. Each write to it is a new event.
type eventFD struct {
	file *os.File
	raw  syscall.RawConn
	rung bool
	step func(fd uintptr) bool // the signal method, made once
}

func (b *eventFD) open() error {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err == nil {
		b.file, b.step = os.NewFile(uintptr(fd), "rounds"), b.signal
		b.raw, err = b.file.SyscallConn()
	}
	return err
}

// awaitPoll returns once Go has polled the sockets, which it does when nothing can run.
func (b *eventFD) awaitPoll() {
	b.rung = false
	_ = b.raw.Read(b.step) // it fails only once closed
}

func (b *eventFD) signal(fd uintptr) (heard bool) {
	if b.rung {
		return true
	}
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	b.rung = true
	return errno != 0
}

// hold sleeps without telling Go's scheduler, which would give the processor to a
// thread that polls. A signal only makes the interval shorter.
func hold(d time.Duration) {
	left := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
}
