package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
)

// A bundle is the encoded form of an authority or a credential: standard PEM
// blocks. The key belongs to the leaf or, without one, to the root.
type bundle struct {
	root, leaf *x509.Certificate
	key        ed25519.PrivateKey
}

func (b bundle) encode() []byte {
	var out []byte
	for _, cert := range []*x509.Certificate{b.leaf, b.root} {
		if cert != nil {
			out = append(out, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
		}
	}
	if b.key != nil {
		der, _ := x509.MarshalPKCS8PrivateKey(b.key) // it fails only for other types of key
		out = append(out, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...)
	}
	return out
}

func decodeBundle(encoded []byte) (bundle, error) {
	var b bundle
	for block, rest := pem.Decode(encoded); block != nil; block, rest = pem.Decode(rest) {
		if err := b.add(block); err != nil {
			return bundle{}, err
		}
	}
	return b, b.check()
}

func (b *bundle) add(block *pem.Block) error {
	if block.Type == "PRIVATE KEY" {
		key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
		b.key, _ = key.(ed25519.PrivateKey)
		return err
	}
	cert, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return err
	}
	if cert.IsCA {
		b.root = cert
	} else {
		b.leaf = cert
	}
	return nil
}

func (b bundle) check() error {
	if b.root == nil {
		return errors.New("the cluster's certificate is missing")
	}
	owner := b.root
	if b.leaf != nil {
		owner = b.leaf
		if err := b.leaf.CheckSignatureFrom(b.root); err != nil {
			return fmt.Errorf("the certificate is not from this cluster: %w", err)
		}
		if b.key == nil {
			return errors.New("the private key is missing")
		}
	}
	if b.key != nil && !b.key.Public().(ed25519.PublicKey).Equal(owner.PublicKey) {
		return errors.New("the private key does not match the certificate")
	}
	return nil
}
