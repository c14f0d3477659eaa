package pki

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"strconv"
	"strings"
	"time"
)

const (
	day           = 24 * time.Hour
	authorityLife = 30 * 365 * day
	// Life is how long a member's certificate lasts. Members renew their own.
	Life = 90 * day
	// AdminLife is how long an operator's lasts, which nothing renews.
	AdminLife = 2 * 365 * day
	// backdate lets a machine whose wall clock is behind accept a new cluster.
	backdate = 2 * day
	// namesOperators marks the root of a cluster in which each operator's certificate has had its holder's name from the start.
	namesOperators = "2"
)

// Authority signs the certificates of one cluster.
type Authority struct {
	root *x509.Certificate
	key  ed25519.PrivateKey
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{strings.ToLower(rand.Text()[:12])}, CommonName: "Placewell", SerialNumber: namesOperators},
		NotBefore:             time.Now().Add(-backdate),
		NotAfter:              time.Now().Add(authorityLife),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, key)
	if err != nil {
		return nil, err
	}
	root, err := x509.ParseCertificate(der)
	return &Authority{root: root, key: key}, err
}

// DecodeAuthority reverses Authority.Encode.
func DecodeAuthority(encoded []byte) (*Authority, error) {
	b, err := decodeBundle(encoded)
	if err != nil {
		return nil, err
	}
	if b.leaf != nil || b.key == nil {
		return nil, errors.New("it does not hold the cluster's signing key")
	}
	return &Authority{root: b.root, key: b.key}, nil
}

// Encode returns the authority, its private key included, as PEM.
func (a *Authority) Encode() []byte { return bundle{root: a.root, key: a.key}.encode() }

// Anonymous returns a credential that can check servers but proves nothing.
func (a *Authority) Anonymous() *Credential { return newCredential(bundle{root: a.root}) }

// PredatesNames reports whether the cluster was founded by a release that gave every operator the same name.
func (c *Credential) PredatesNames() bool { return c.root.Subject.SerialNumber != namesOperators }

// Issue returns a new credential.
func (a *Authority) Issue(role Role, name string) (*Credential, error) {
	return a.Anonymous().Obtain(func(public []byte) ([]byte, error) { return a.Sign(role, name, 0, public) })
}

// Sign returns a certificate, in DER, for the holder of a public key. It is valid from the cluster's
// founding, so a manager whose date is ahead cannot make one that others take to be not yet valid.
func (a *Authority) Sign(role Role, name string, generation uint64, public []byte) ([]byte, error) {
	if len(public) != ed25519.PublicKeySize {
		return nil, errors.New("not an Ed25519 public key")
	}
	life := Life
	if role.Operator() {
		life = AdminLife
	}
	return x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject: pkix.Name{
			Organization:       a.root.Subject.Organization,
			OrganizationalUnit: []string{string(role)},
			CommonName:         name,
			SerialNumber:       strconv.FormatUint(generation, 10),
		},
		DNSNames:    []string{role.serverName()},
		NotBefore:   a.root.NotBefore,
		NotAfter:    time.Now().Add(life),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.root, ed25519.PublicKey(public), a.key)
}
