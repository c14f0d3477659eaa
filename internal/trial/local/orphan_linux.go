package local

import "syscall"

// dieWithParent returns attributes with which a child ends when this process does.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
