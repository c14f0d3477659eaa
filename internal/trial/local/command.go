package local

import (
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/placewell/placewell/internal/trial/synth"
)

// Assemble returns a cluster with no members, for a caller that lays them out over
// several hosts. Its Dir must hold the credentials.
func Assemble(binary, dir string) *Cluster {
	return &Cluster{Dir: dir, binary: binary, release: func() {}}
}

// MemberAt is NewMember at a given address. Members that share one need different seats, from 0.
func (c *Cluster) MemberAt(role, name string, ip netip.Addr, seat int) *Member {
	at := func(port int) string { return netip.AddrPortFrom(ip, uint16(port+seat*portsPerSeat)).String() }
	m := &Member{
		Name: name, IP: ip, Address: at(listenPort), Metrics: at(metricsPort),
		Dir: filepath.Join(c.Dir, name), Log: filepath.Join(c.Dir, "logs", name+".log"), binary: c.binary,
	}
	credential := filepath.Join(c.Dir, role+".json")
	m.args = []string{role, "--credential", credential, "--dir", m.Dir, "--listen", m.Address, "--metrics", m.Metrics}
	if role == "node" {
		m.Gateway = "http://" + at(gatewayPort)
		m.AddFlags("--name", name, "--http", at(gatewayPort))
	}
	return m
}

// SeatPorts returns the first and the last port on which a seat's member and its processes listen for other members.
func SeatPorts(seat int) [2]uint16 {
	return [2]uint16{uint16(listenPort + seat*portsPerSeat), uint16(gatewayPort - 1 + seat*portsPerSeat)}
}

// SickDir is where the trial's own program looks for its illnesses.
func (m *Member) SickDir() string { return m.Dir + ".sick" }

func (m *Member) command() *exec.Cmd {
	cmd := exec.Command(m.binary, m.args...)
	if len(m.Cores) > 0 {
		var cores []string
		for _, core := range m.Cores {
			cores = append(cores, strconv.Itoa(core))
		}
		cmd = exec.Command("taskset", append([]string{"-c", strings.Join(cores, ",")}, cmd.Args...)...)
	}
	cmd.Dir = m.workDir
	cmd.Env = append(os.Environ(), synth.SickEnv+"="+m.SickDir())
	cmd.SysProcAttr = dieWithParent()
	cmd.SysProcAttr.Setpgid = true // which keeps a terminal's Ctrl-C from it
	if m.Group != 0 {
		cmd.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Getuid()), Gid: m.Group, NoSetGroups: true}
	}
	return cmd
}
