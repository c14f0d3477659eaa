package reserve

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// blocks is a range of addresses outside Go's heap, divided on the boundaries of huge pages.
type blocks struct {
	mapping []byte
	// all lists every block. The first held of them have been given pages.
	all  [][]byte
	held int
}

func mapBlocks(capacity int64) (*blocks, error) {
	// Strict accounting would charge for the pages whether or not the kernel may discard them.
	if mode, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); strings.TrimSpace(string(mode)) == "2" {
		return nil, errors.New("vm.overcommit_memory is 2")
	}
	mapping, err := unix.Mmap(-1, 0, int(capacity)+3*blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("mmap: %w", err)
	}
	huge := unix.MADV_HUGEPAGE
	if os.Getpagesize() != 4<<10 {
		huge = unix.MADV_NOHUGEPAGE // one touch would take more than the block that is made discardable
	}
	for _, advice := range []int{huge, unix.MADV_DONTDUMP, unix.MADV_DONTFORK} {
		_ = unix.Madvise(mapping, advice) // the reserve works without any of them
	}
	start := -uintptr(unsafe.Pointer(&mapping[0])) % blockSize
	return &blocks{mapping: mapping, all: slices.Collect(slices.Chunk(mapping[start:], blockSize))}, nil
}

func (b *blocks) size() int64 { return int64(b.held) * blockSize }

func (b *blocks) unmap() { _ = unix.Munmap(b.mapping) } // it fails only for a range that is not mapped

// shrink frees whole blocks until at most size bytes are held.
func (b *blocks) shrink(size int64) {
	for b.size() > size {
		b.free(b.held - 1)
	}
}

// free moves a block that is held to just after those that are.
func (b *blocks) free(i int) {
	_ = advise(b.all[i], unix.MADV_DONTNEED) // the kernel can still discard it
	b.held--
	b.all[i], b.all[b.held] = b.all[b.held], b.all[i]
}

// forgetDiscarded frees the blocks whose first page the kernel has taken, and reports whether there were any.
func (b *blocks) forgetDiscarded() bool {
	before := b.held
	for i := b.held - 1; i >= 0; i-- {
		var resident byte
		_, _, errno := unix.RawSyscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&b.all[i][0])), 1, uintptr(unsafe.Pointer(&resident)))
		if errno == 0 && resident&1 == 0 {
			b.free(i)
		}
	}
	return b.held < before
}

// grow takes blocks until size bytes are held, or it has used the CPU that is allowed.
// It returns the CPU that it used.
//
// Each block is one huge page, since that is what a process will ask for. Small pages would
// seldom merge into one again when they are freed, and the process would get cold ones.
func (b *blocks) grow(size int64, allowed time.Duration) (used time.Duration, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for began := threadTime(); b.size() < size && used < allowed; used = threadTime() - began {
		block := b.all[b.held]
		for i := 0; i < blockSize; i += os.Getpagesize() {
			block[i] = 1
		}
		if err := advise(block, unix.MADV_FREE); err != nil {
			return used, fmt.Errorf("MADV_FREE: %w", err)
		}
		b.held++
	}
	return used, nil
}

// advise and threadTime are raw calls, which do not set Go's monitor thread polling: see package rawsock.

func advise(memory []byte, advice uintptr) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_MADVISE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), advice); errno != 0 {
		return errno
	}
	return nil
}

func threadTime() time.Duration {
	var t unix.Timespec
	unix.RawSyscallNoError(unix.SYS_CLOCK_GETTIME, unix.CLOCK_THREAD_CPUTIME_ID, uintptr(unsafe.Pointer(&t)), 0)
	return time.Duration(t.Nano())
}

// hasFreeMemory reports whether the host can give pages without taking any from its file
// cache, or from the reserve of another node.
func hasFreeMemory() bool {
	const leastFree = 32 // one part in this many
	var info unix.Sysinfo_t
	return unix.Sysinfo(&info) == nil && info.Freeram > info.Totalram/leastFree
}
