// Package enrol gets each member of a cluster its certificate, and keeps it fresh.
//
// A cluster starts as five files. A manager's holds the signing key and an
// operator's a certificate. A node's or a store's holds only a join token, the
// same for every machine, which the machine trades for a certificate of its own.
package enrol

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/placewell/placewell/internal/base/durable"
	"github.com/placewell/placewell/internal/base/textfile"
	"github.com/placewell/placewell/internal/transport/pki"
)

const format = 1

// longestPath is under the length of any credential that was encoded in base64.
const longestPath = 512

// TokenLife is how long a join token lasts by default.
const TokenLife = 30 * 24 * time.Hour

// Roles lists the roles whose files a cluster starts with.
var Roles = []pki.Role{pki.Manager, pki.Store, pki.Node, pki.Admin, pki.Viewer}

// FileRoles lists the roles that can have a file.
var FileRoles = pki.Operators(pki.Node, pki.Store, pki.Manager)

// File is a credential file.
type File struct {
	Format   int      `json:"format"`
	Role     pki.Role `json:"role"`
	Managers []string `json:"managers"`
	Token    string   `json:"token,omitempty"`
	PEM      string   `json:"pem"`
}

// FirstOperator is the name in the operators' files that a cluster starts with.
const FirstOperator = "operator"

// HasUnnamedAdmins reports whether some admins' files may be valid that do not bear their holders' names.
// Up to v0.5.0 every one was named FirstOperator, and nothing records how many were made.
func HasUnnamedAdmins(manager *pki.Credential) bool {
	return manager.PredatesNames() && manager.Revocations().Count(pki.Named(pki.Admin, FirstOperator)) == 0
}

// NewFile returns the file for a role. A token in it lasts for tokenLife.
func NewFile(authority *pki.Authority, role pki.Role, managers []string, tokenLife time.Duration) (File, error) {
	return NewNamedFile(authority, role, FirstOperator, managers, tokenLife)
}

// NewNamedFile is NewFile with the name by which an operator's certificate can be revoked.
func NewNamedFile(authority *pki.Authority, role pki.Role, name string, managers []string, tokenLife time.Duration) (File, error) {
	f := File{Format: format, Role: role, Managers: managers}
	switch role {
	case pki.Manager:
		f.PEM = string(authority.Encode())
	case pki.Node, pki.Store:
		f.PEM, f.Token = string(authority.Anonymous().Encode()), authority.Token(role, time.Now().Add(tokenLife))
	case pki.Admin, pki.Viewer, pki.Deployer, pki.Scaler, pki.Reader:
		credential, err := authority.Issue(role, name)
		if err != nil {
			return File{}, err
		}
		f.PEM = string(credential.Encode())
	default:
		return File{}, fmt.Errorf("there is no role %q; choose from %v", role, FileRoles)
	}
	return f, CheckAddresses(managers)
}

// CheckAddresses returns nil for a list of one or more distinct HOST:PORT.
func CheckAddresses(addresses []string) error {
	if len(addresses) == 0 {
		return errors.New("no address is listed")
	}
	for i, address := range addresses {
		host, port, err := net.SplitHostPort(address)
		if err != nil || host == "" || strings.ContainsFunc(address, unicode.IsSpace) {
			return fmt.Errorf("address %q is not HOST:PORT", address)
		}
		if number, _ := net.LookupPort("tcp", port); number == 0 {
			return fmt.Errorf("address %q needs a port from 1 to 65535", address)
		}
		if slices.Contains(addresses[:i], address) {
			return fmt.Errorf("address %s is listed twice", address)
		}
	}
	return nil
}

// Load reads the file at path, which must be for one of the roles.
func Load(path string, roles ...pki.Role) (File, error) {
	// An error names the path, so a secret that was given in its place must not get that far.
	likeText := strings.ContainsAny(path, "{\n") || strings.HasPrefix(path, "pw1.") || strings.HasPrefix(path, "pw2.") || len(path) > longestPath
	if _, absent := os.Stat(path); likeText && absent != nil {
		return File{}, errors.New("a credential must be named by the path of its file, and not given as text")
	}
	text, err := textfile.Read(path)
	if err != nil {
		return File{}, fmt.Errorf("reading the credential: %w", err)
	}
	f, err := parse(text, roles...)
	if err != nil {
		return File{}, fmt.Errorf("credential %s: %w", path, err)
	}
	return f, nil
}

func parse(text []byte, roles ...pki.Role) (File, error) {
	var f File
	if err := json.Unmarshal(text, &f); err != nil {
		if syntax, ok := errors.AsType[*json.SyntaxError](err); ok { // its text quotes the file
			err = fmt.Errorf("it stops being JSON at byte %d", syntax.Offset)
		}
		return f, fmt.Errorf("it is not a file from `placewell init`: %w", err)
	}
	if f.Format != format {
		return f, fmt.Errorf("it has format %d, and this Placewell reads format %d", f.Format, format)
	}
	if !slices.Contains(roles, f.Role) {
		return f, fmt.Errorf("it is for the role %q; this command needs %s.json", f.Role, roles[0])
	}
	if _, err := pki.Decode([]byte(f.PEM)); err != nil {
		return f, err
	}
	return f, CheckAddresses(f.Managers)
}

// Save writes a new file that only its owner can read. It replaces none.
func (f File) Save(path string) error {
	out, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(out)
	encoder.SetIndent("", "  ")
	return errors.Join(encoder.Encode(f), out.Sync(), out.Close(), durable.Names(path))
}

// Authority returns the signing key in a manager's file.
func (f File) Authority() (*pki.Authority, error) { return pki.DecodeAuthority([]byte(f.PEM)) }

// Credential returns the certificate in an operator's file. That of a node or a
// store is anonymous.
func (f File) Credential() (*pki.Credential, error) { return pki.Decode([]byte(f.PEM)) }
