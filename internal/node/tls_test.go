package node

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/placewell/placewell/internal/base/must"
	"github.com/placewell/placewell/internal/testing/bubble"
)

func certificate(serial int64) []byte {
	key, template := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), &x509.Certificate{SerialNumber: big.NewInt(serial)}
	return append(
		pem.EncodeToMemory(&pem.Block{
			Type: "CERTIFICATE", Bytes: must.Get(x509.CreateCertificate(nil, template, template, key.Public(), key)),
		}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must.Get(x509.MarshalPKCS8PrivateKey(key))})...)
}

func TestClientCertificateIsReadAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "site.pem")
	write := func(text []byte) {
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	bubble.Test(t, func(t *testing.T) {
		write(certificate(1))
		config := must.Get(ClientTLS(path, path))
		for i, text := range [][]byte{[]byte("half written"), certificate(2)} {
			write(text)
			time.Sleep(rereadEvery + time.Second)
			if serial := must.Get(config.GetCertificate(nil)).Leaf.SerialNumber.Int64(); serial != int64(i+1) {
				t.Errorf("after write %d, certificate %d is served", i, serial)
			}
		}
	})
}
