package node

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"
)

const rereadEvery = 10 * time.Second

// ClientTLS returns the settings for serving clients with a certificate whose
// files are read again from time to time, so that renewing it needs no restart.
func ClientTLS(certFile, keyFile string) (*tls.Config, error) {
	first, err := tls.LoadX509KeyPair(certFile, keyFile)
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
			if fresh, err := tls.LoadX509KeyPair(certFile, keyFile); err == nil {
				current = &fresh
			} else {
				slog.Warn("keeping the old certificate for clients", "cause", err)
			}
		}
		return current, nil
	}}, nil
}
