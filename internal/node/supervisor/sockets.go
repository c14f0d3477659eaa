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
	return asFile(listener)
}

// asFile trades a listener for its socket.
func asFile(listener net.Listener) (*os.File, error) {
	defer listener.Close()
	return listener.(interface{ File() (*os.File, error) }).File()
}

// ListenForPeers listens on the first of the processes' ports that is free for UDP too, since a process that is
// stopping keeps its UDP port for longer than its listener. It returns the address that other machines should
// dial, which is as far after the node's advertised port as the listener is after the node's own.
func (s *Supervisor) ListenForPeers() (_ net.Listener, advertised string, _ error) {
	for offset := 1; offset <= Ports; offset++ {
		candidate := addToPort(s.config.Listen, offset)
		datagrams, err := net.ListenPacket("udp", candidate)
		if errors.Is(err, syscall.EADDRINUSE) {
			continue
		} else if err == nil {
			datagrams.Close()
		}
		listener, err := net.Listen("tcp", candidate)
		if !errors.Is(err, syscall.EADDRINUSE) {
			return listener, addToPort(s.config.Machine.Address, offset), err
		}
	}
	return nil, "", fmt.Errorf("the %d ports after %s are all in use", Ports, s.config.Listen)
}

// listenForProcess is ListenForPeers for a child.
func (s *Supervisor) listenForProcess() (_ *os.File, advertised string, _ error) {
	listener, advertised, err := s.ListenForPeers()
	if err != nil {
		return nil, "", err
	}
	file, err := asFile(listener)
	return file, advertised, err
}

func addToPort(address string, offset int) string {
	host, text, _ := net.SplitHostPort(address)
	port, _ := strconv.Atoi(text)
	return net.JoinHostPort(host, strconv.Itoa(port+offset))
}
