package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/placewell/placewell/internal/manager/admin"
	"github.com/placewell/placewell/internal/transport/pki"
)

// viewerCommands neither change the cluster nor read its data.
var viewerCommands = []string{"status", "dashboard", "history", "explain", "latency", "await", "restartable", "traffic", "haproxy", "tables", "shard locate"}

// furtherCommands are those that a role has beyond a viewer's.
var furtherCommands = map[pki.Role][]string{
	pki.Deployer: {"deploy", "rollback", "abort", "secret set", "secret import", "secret delete", "secret list"},
	pki.Scaler:   {"drain", "remove"},
	pki.Reader:   {"export"},
}

// checkRole only spares an operator a slow or obscure failure. It is the members that enforce the role.
func checkRole(role pki.Role, command string) error {
	allowed := slices.Concat(furtherCommands[role], viewerCommands)
	if role == pki.Admin || slices.Contains(allowed, command) {
		return nil
	}
	return fmt.Errorf("%w\na %s may run: %s", admin.Denial(role), role, strings.Join(allowed, ", "))
}
