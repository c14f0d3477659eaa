package rounds

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// machine is what rounds need of the kernel.
type machine struct {
	bells []*bell // one for each processor
}

func openMachine() (*machine, error) {
	var err error
	m := new(machine)
	for err == nil && len(m.bells) < mostProcessors {
		b := new(bell)
		m.bells, err = append(m.bells, b), b.open()
	}
	if err != nil {
		m.close()
		return nil, err
	}
	return m, nil
}

func (m *machine) close() {
	for _, b := range m.bells {
		b.file.Close()
	}
}

// bell is an eventfd in Go's poller. Each write to it is a new event.
type bell struct {
	file *os.File
	raw  syscall.RawConn
	rung bool
	step func(fd uintptr) bool // ring, made once
}

func (b *bell) open() error {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err == nil {
		b.file, b.step = os.NewFile(uintptr(fd), "rounds"), b.ring
		b.raw, err = b.file.SyscallConn()
	}
	return err
}

// awaitPoll returns once Go has polled the sockets, which it does when nothing can run.
func (b *bell) awaitPoll() {
	b.rung = false
	_ = b.raw.Read(b.step) // it fails only once closed
}

func (b *bell) ring(fd uintptr) (heard bool) {
	if b.rung {
		return true
	}
	one := uint64(1)
	_, _, errno := unix.RawSyscall(unix.SYS_WRITE, fd, uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
	b.rung = true
	return errno != 0
}

// hold sleeps without telling Go's scheduler, which would give the processor to a
// thread that polls. A signal only makes the round shorter.
func hold(d time.Duration) {
	left := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), 0, 0)
}
