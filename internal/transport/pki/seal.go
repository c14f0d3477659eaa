package pki

import (
	"crypto/aes"
	"crypto/cipher"

	"github.com/placewell/placewell/internal/base/must"
)

// Seal encrypts text so that only this authority can read it.
func (a *Authority) Seal(text []byte) []byte { return a.sealer().Seal(nil, nil, text, nil) }

// Unseal reverses Seal. It fails for what another authority has sealed.
func (a *Authority) Unseal(sealed []byte) ([]byte, error) {
	return a.sealer().Open(nil, nil, sealed, nil)
}

// sealer's key is a proof of a claim that no token or revocation makes, so it is never sent.
func (a *Authority) sealer() cipher.AEAD {
	return must.Get(cipher.NewGCMWithRandomNonce(must.Get(aes.NewCipher(a.mac("sealing key")))))
}
