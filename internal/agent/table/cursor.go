package table

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"github.com/placewell/placewell/internal/base/field"
	"github.com/placewell/placewell/internal/base/outcome"
	"github.com/placewell/placewell/internal/store/kv"
)

// A cursor is a mark and then a position in base64. The position of a scan is the last page's last key, and that
// of an index is the least that the next page may have. Programs hand cursors to their clients, so a position
// is sealed. The secret lies in the store, so a backup has it along with the stored cursors.
const (
	sealedMark = "s"
	// v0.8.0 and earlier sealed no cursor, and nor did the CursorAt of v0.9.0.
	plainScanMark, plainIndexMark = "k", "i"
	// A position is padded to a multiple of cursorPadding, so that a cursor's length says little.
	cursorPadding    = 64
	cursorSecretSize = 32
	maxCursor        = 2 * kv.MaxName
)

// ErrBadCursor marks a cursor that no earlier page of the same listing gave.
var ErrBadCursor = errors.New("the cursor does not come from an earlier page")

var errPlainCursor = fmt.Errorf("%w: it is not encrypted, so anyone could have made it up; "+
	"if the program stored it under an earlier release, pass a context from state.TrustCursors", ErrBadCursor)

type trustKey struct{}

// TrustCursors returns a context in which plain cursors open.
func TrustCursors(ctx context.Context) context.Context {
	return context.WithValue(ctx, trustKey{}, true)
}

// opensPlain reports whether a cursor that anyone could have made may be used. By trying positions, a client could
// work out the keys and ordering fields of the records that it is shown. A run of a job answers no client.
func (s *Session) opensPlain(ctx context.Context) bool {
	return ctx.Value(trustKey{}) != nil || s.authorOf(ctx).Holder != 0
}

// sealCursor returns a cursor that opens only for the given listing, which is a space or a group of an index.
func (s *Session) sealCursor(ctx context.Context, listing kv.Key, position string) (string, error) {
	aead, err := s.cursorCipher(ctx, true)
	if err != nil {
		return "", err
	}
	plain := field.AppendBytes(nil, []byte(position))
	plain = append(plain, make([]byte, cursorPadding-len(plain)%cursorPadding)...)
	return sealedMark + base64.RawURLEncoding.EncodeToString(aead.Seal(nil, nil, plain, listingName(listing))), nil
}

// openCursor returns the position of a cursor that is not empty.
func (s *Session) openCursor(ctx context.Context, listing kv.Key, plainMark, cursor string) (string, error) {
	if len(cursor) > maxCursor {
		return "", ErrBadCursor
	}
	data, err := base64.RawURLEncoding.DecodeString(cursor[1:])
	switch {
	case err == nil && strings.HasPrefix(cursor, plainMark):
		if !s.opensPlain(ctx) {
			return "", errPlainCursor
		}
		return string(data), nil
	case err != nil || !strings.HasPrefix(cursor, sealedMark):
		return "", ErrBadCursor
	}
	aead, err := s.cursorCipher(ctx, false)
	if err != nil {
		return "", err
	}
	plain, err := aead.Open(nil, nil, data, listingName(listing))
	if err != nil {
		return "", ErrBadCursor
	}
	in := field.Read(plain)
	return string(in.Bytes()), nil
}

func listingName(listing kv.Key) []byte {
	return append(field.AppendBytes(nil, []byte(listing.Space)), listing.Name...)
}

// cursorCipher reads the store's secret once. With create, it first stores one if there is none. Otherwise no cursor can be good.
func (s *Session) cursorCipher(ctx context.Context, create bool) (cipher.AEAD, error) {
	if known := s.sharedCipher.Load(); known != nil {
		return *known, nil
	}
	secret, err := s.config.Store.Get(ctx, kv.CursorSecret)
	if err == nil && secret.Revision == 0 && create {
		secret, err = s.createCursorSecret(ctx)
	}
	switch {
	case err == nil && secret.Revision == 0:
		return nil, ErrBadCursor
	case err != nil:
		// The secret is no write of the request's, so the request's outcome stays known.
		return nil, outcome.Refused("getting the secret that seals cursors: %s", err.Error())
	}
	aead, err := newCipher(secret.Value)
	if err == nil {
		s.sharedCipher.Store(&aead)
	}
	return aead, err
}

// createCursorSecret returns another process's secret if that came first. The write names no version, since any may read a page.
func (s *Session) createCursorSecret(ctx context.Context) (kv.Record, error) {
	secret := newSecret()
	stored, won, err := s.config.Store.Swap(ctx, kv.Write{Key: kv.CursorSecret, Value: secret})
	if won {
		stored.Value = secret
	}
	return stored, err
}

func newSecret() []byte {
	secret := make([]byte, cursorSecretSize)
	_, _ = rand.Read(secret) // It never fails.
	return secret
}

func newCipher(secret []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}
