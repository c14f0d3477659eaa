package node

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/placewell/placewell/internal/base/textfile"
)

const rereadEvery = 10 * time.Second

// ClientTLS returns the settings for serving clients with a certificate whose
// files are read again from time to time, so that renewing it needs no restart.
func ClientTLS(certFile, keyFile string) (*tls.Config, error) {
	first, err := loadPair(certFile, keyFile)
	if err != nil {
		return nil, fmt.Errorf("reading the certificate for clients: %w", err)
	}
	var mu sync.Mutex
	current, read := &first, time.Now()
	return &tls.Config{NextProtos: []string{"h2", "http/1.1"}, GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > rereadEvery {
			read = time.Now()
			if fresh, err := loadPair(certFile, keyFile); err == nil {
				current = &fresh
			} else {
				slog.Warn("keeping the old certificate for clients", "cause", err)
			}
		}
		return current, nil
	}}, nil
}

func loadPair(certFile, keyFile string) (tls.Certificate, error) {
	certificate, err1 := textfile.Read(certFile)
	key, err2 := textfile.Read(keyFile)
	if err := errors.Join(err1, err2); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
