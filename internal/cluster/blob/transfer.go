package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/transport/pki"
	"github.com/placewell/placewell/internal/transport/rpc"
)

const (
	// ReadService is offered by every manager and node.
	ReadService  = "blob"
	writeService = "blob-upload"
)

// longestSilence is how long a download waits for its next byte.
const longestSilence = 10 * time.Second

type none struct{}

var (
	download = rpc.Op[string, none](1)
	upload   = rpc.Op[string, none](2)
	// downloadPacked is download in Zstandard's format. A member of v0.9.0 lacks it.
	downloadPacked = rpc.Op[string, none](3)
	// downloadDelta is downloadPacked for the difference from a base. A member of v0.9.0 lacks it.
	downloadDelta = rpc.Op[change, none](4)
)

var errAbsent = errors.New("it does not hold the executable")

// Serve lets members download from the store, and operators upload to it.
func (s *Store) Serve(server *rpc.Server) {
	s.ServeDownloads(server)
	mux := rpc.NewMux()
	upload.Handle(mux, func(ctx context.Context, hash string) (none, error) {
		_, err := s.put(ctx, rpc.StreamOf(ctx), hash)
		return none{}, err
	})
	server.Handle(writeService, []pki.Role{pki.Admin, pki.Deployer}, mux.Accept)
}

// ServeDownloads lets members download from the store.
func (s *Store) ServeDownloads(server *rpc.Server) {
	mux := rpc.NewMux()
	download.Handle(mux, func(ctx context.Context, hash string) (none, error) {
		if !s.Has(hash) {
			return none{}, outcome.Refused("%w", errAbsent)
		}
		if err := s.copyOut(chargedWriter{rpc.StreamOf(ctx), s.Budget}, hash); err != nil {
			return none{}, outcome.Refused("%w", err)
		}
		return none{}, nil
	})
	downloadPacked.Handle(mux, func(ctx context.Context, hash string) (none, error) {
		packed, err := s.packed(hash)
		for i := 0; err == nil && i < len(packed); i++ {
			_, err = chargedWriter{rpc.StreamOf(ctx), s.Budget}.Write(packed[i])
		}
		return none{}, err
	})
	downloadDelta.Handle(mux, s.sendDelta)
	server.Handle(ReadService, []pki.Role{pki.Admin, pki.Manager, pki.Node}, mux.Accept)
}

// Fetch makes the store hold an executable, trying each source once, in order.
// The sources have the given role.
func (s *Store) Fetch(ctx context.Context, dialer *rpc.Dialer, role pki.Role, hash string, sources []string) error {
	return s.FetchOver(ctx, dialer, role, hash, "", sources)
}

// FetchOver is Fetch, and takes fewer bytes if the store holds base, and the executable resembles that.
func (s *Store) FetchOver(ctx context.Context, dialer *rpc.Dialer, role pki.Role, hash, base string, sources []string) error {
	problems := []error{fmt.Errorf("no source gave executable %.12s", hash)}
	for _, source := range sources {
		if s.Has(hash) {
			break
		}
		if err := s.fetch(ctx, dialer, role, hash, base, source); err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", source, err))
		}
	}
	if s.Has(hash) {
		return nil
	}
	return errors.Join(problems...)
}

func (s *Store) fetch(ctx context.Context, dialer *rpc.Dialer, role pki.Role, hash, base, source string) error {
	conn, err := dialer.Dial(ctx, source, rpc.Target{Role: role, Service: ReadService})
	if err != nil {
		return err
	}
	defer conn.Close()
	if s.Has(base) {
		if err := s.fetchDelta(ctx, conn, change{hash, base}, source); err == nil || conn.Err() != nil {
			return err
		}
	}
	if stream, err := downloadPacked.Open(ctx, conn, hash); err == nil {
		err = s.putPacked(ctx, chargedReader{impatientReader{stream, conn}, s.Budget, receivingCPU(source) + unpackCPU}, hash)
		if stream.Close(); err == nil || conn.Err() != nil {
			return err
		}
	}
	stream, err := download.Open(ctx, conn, hash)
	if err != nil {
		return err
	}
	defer stream.Close()
	_, err = s.put(ctx, chargedReader{impatientReader{stream, conn}, s.Budget, receivingCPU(source)}, hash)
	return err
}

// An impatientReader gives up on a source that sends nothing, as when its disk has stalled.
type impatientReader struct {
	io.Reader
	conn *rpc.Conn
}

func (r impatientReader) Read(p []byte) (int, error) {
	silence := time.AfterFunc(longestSilence, func() { r.conn.Close() })
	n, err := r.Reader.Read(p)
	if !silence.Stop() {
		return n, fmt.Errorf("it sent nothing for %v", longestSilence)
	}
	return n, err
}

// Upload sends the executable at path to a manager, and returns its hash once
// the manager has stored it durably.
func Upload(ctx context.Context, dialer *rpc.Dialer, address, path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash, err := Hash(file)
	if err != nil {
		return "", err
	}
	conn, err := dialer.Dial(ctx, address, rpc.Target{Role: pki.Manager, Service: writeService})
	if err != nil {
		return "", err
	}
	defer conn.Close()
	stream, err := upload.Open(ctx, conn, hash)
	if err != nil {
		return "", err
	}
	defer stream.Close()
	if err := send(stream, path); err != nil {
		return "", err
	}
	if err := stream.CloseWrite(); err != nil {
		return "", err
	}
	_, err = stream.Result()
	return hash, err
}

func send(w io.Writer, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}
