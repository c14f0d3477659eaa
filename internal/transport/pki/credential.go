package pki

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"strings"
	"sync/atomic"
	"time"
)

// Credential proves one identity and checks other members'. It can be renewed
// while in use: connections opened later present the new certificate.
type Credential struct {
	guard
	root  *x509.Certificate
	roots *x509.CertPool
	own   atomic.Pointer[tls.Certificate] // empty if the credential is anonymous

	membership atomic.Pointer[Membership]
}

func newCredential(b bundle) *Credential {
	c := &Credential{root: b.root, roots: x509.NewCertPool()}
	c.roots.AddCert(b.root)
	own := &tls.Certificate{}
	if b.leaf != nil {
		own = &tls.Certificate{Certificate: [][]byte{b.leaf.Raw}, Leaf: b.leaf, PrivateKey: b.key}
	}
	c.own.Store(own)
	return c
}

// Decode reverses Encode.
func Decode(encoded []byte) (*Credential, error) {
	b, err := decodeBundle(encoded)
	if err != nil {
		return nil, err
	}
	return newCredential(b), nil
}

// Encode returns the credential, its private key included, as PEM.
func (c *Credential) Encode() []byte {
	own := c.own.Load()
	key, _ := own.PrivateKey.(ed25519.PrivateKey)
	return bundle{root: c.root, leaf: own.Leaf, key: key}.encode()
}

// Replace adopts the certificate of another encoded credential of the cluster.
func (c *Credential) Replace(encoded []byte) error {
	next, err := Decode(encoded)
	if err != nil {
		return err
	}
	if !next.root.Equal(c.root) {
		return errors.New("the credential belongs to another cluster")
	}
	c.own.Store(next.own.Load())
	return nil
}

// Obtain makes a key, has sign certify its public half, and returns the result
// as a new credential of the same cluster. The private half never leaves.
func (c *Credential) Obtain(sign func(public []byte) (der []byte, err error)) (*Credential, error) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	der, err := sign(public)
	if err != nil {
		return nil, err
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	b := bundle{root: c.root, leaf: leaf, key: key}
	return newCredential(b), b.check()
}

// Identity returns what the credential proves.
func (c *Credential) Identity() Identity {
	if leaf := c.own.Load().Leaf; leaf != nil {
		return identityOf(leaf)
	}
	return Identity{}
}

// Cluster returns the cluster's name, as in an Identity. An anonymous credential has it too.
func (c *Credential) Cluster() string { return strings.Join(c.root.Subject.Organization, " ") }

// Founded returns a time shortly before the cluster was made, which never changes.
func (c *Credential) Founded() time.Time { return c.root.NotBefore }

// Expires returns when the certificate ends: long ago, if there is none.
func (c *Credential) Expires() time.Time {
	if leaf := c.own.Load().Leaf; leaf != nil {
		return leaf.NotAfter
	}
	return time.Time{}
}

// Valid reports whether there is a certificate, and this host's date lies within its life.
func (c *Credential) Valid() bool {
	leaf, now := c.own.Load().Leaf, time.Now()
	return leaf != nil && !now.Before(leaf.NotBefore) && !now.After(leaf.NotAfter)
}

// ServerTLS returns the settings for accepting connections. A client may come
// without a certificate, in order to enrol, so the server must check its role.
func (c *Credential) ServerTLS() *tls.Config {
	config := baseTLS()
	config.ClientCAs = c.roots
	config.ClientAuth = tls.VerifyClientCertIfGiven
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.own.Load(), nil }
	return config
}

// ClientTLS returns the settings for connecting to a server with the given role.
func (c *Credential) ClientTLS(server Role) *tls.Config {
	config := baseTLS()
	config.RootCAs = c.roots
	config.ServerName = server.serverName()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.own.Load(), nil }
	return config
}

func baseTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true}
}
