package supervisor

import (
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"syscall"
)

// socketPair returns the two ends of a new connection, the second for a child.
func socketPair() (net.Conn, *os.File, error) {
	syscall.ForkLock.RLock() // so that no other child inherits them
	fds, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(fds[0])
		syscall.CloseOnExec(fds[1])
	}
	syscall.ForkLock.RUnlock()
	if err != nil {
		return nil, nil, fmt.Errorf("making a control socket: %w", err)
	}
	ours, theirs := os.NewFile(uintptr(fds[0]), "control"), os.NewFile(uintptr(fds[1]), "control")
	defer ours.Close()
	conn, err := net.FileConn(ours)
	if err != nil {
		theirs.Close()
	}
	return conn, theirs, err
}

// listen returns a listening socket for a child.
func listen(network, address string) (*os.File, error) {
	listener, err := net.Listen(network, address)
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	return listener.(interface{ File() (*os.File, error) }).File()
}

// listenAfter listens on the first one of the ports after that of address which is free for UDP too.
// A process that is stopping keeps its UDP port for longer than its listener.
func listenAfter(address string) (*os.File, int, error) {
	host, text, _ := net.SplitHostPort(address)
	base, _ := strconv.Atoi(text)
	for port := base + 1; port <= base+Ports; port++ {
		candidate := net.JoinHostPort(host, strconv.Itoa(port))
		datagrams, err := net.ListenPacket("udp", candidate)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err == nil {
			datagrams.Close()
		}
		file, err := listen("tcp", candidate)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return file, port, err
		}
	}
	return nil, 0, fmt.Errorf("ports %d to %d are all in use", base+1, base+Ports)
}
