package localpg

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const poolerConfig = "pgbouncer.ini"

// NewPooler starts PgBouncer in front of s. Settings are lines of its
// configuration, and all others but its address and its user keep their defaults.
func (s *Server) NewPooler(settings ...string) (*Server, error) {
	program, err := exec.LookPath("pgbouncer")
	if err != nil {
		if program, err = exec.LookPath("/usr/sbin/pgbouncer"); err != nil {
			return nil, fmt.Errorf("PgBouncer is %w (try apt-get install pgbouncer)", ErrNotInstalled)
		}
	}
	p := &Server{bin: filepath.Dir(program), password: s.password, pooler: true}
	return p, p.create(func() error {
		databaseHost, databasePort, _ := strings.Cut(s.Address, ":")
		host, port, _ := strings.Cut(p.Address, ":")
		lines := append([]string{
			"[databases]", "postgres = host=" + databaseHost + " port=" + databasePort,
			"[pgbouncer]", "listen_addr = " + host, "listen_port = " + port, "unix_socket_dir =", "auth_file = users",
		}, settings...)
		return errors.Join( // The directory is private.
			os.WriteFile(filepath.Join(p.dir, poolerConfig), []byte(strings.Join(lines, "\n")+"\n"), 0o644),
			os.WriteFile(filepath.Join(p.dir, "users"), fmt.Appendf(nil, "%q %q\n", "placewell", p.password), 0o644))
	})
}
