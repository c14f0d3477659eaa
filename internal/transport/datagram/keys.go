package datagram

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"strconv"

	"github.com/placewell/placewell/internal/base/must"
)

// A datagram is the link's ID and the packet's number, and then a segment that is sealed with
// AES-128-GCM. Those first twelve bytes are the nonce, so they are authenticated too, and never repeat.
const (
	idSize, nonceSize = 4, 12
	tagSize           = 16
	overhead          = nonceSize + segmentHeaderSize + tagSize

	// Each key seals 2^22 packets, which is half of what RFC 9001 allows this cipher.
	generationShift = 22
)

// keys holds the key of one direction. Each generation's is derived from the secret with HKDF.
type keys struct {
	secret     []byte
	generation uint64
	aead       cipher.AEAD // nil until it is needed
}

func (k *keys) derive(generation uint64) cipher.AEAD {
	key := must.Get(hkdf.Expand(sha256.New, k.secret, strconv.FormatUint(generation, 10), 16))
	return must.Get(cipher.NewGCM(must.Get(aes.NewCipher(key))))
}

// seal encrypts in place all that follows the nonce in plain, which must have room for the tag.
func (k *keys) seal(plain []byte) []byte {
	if generation := packetNumber(plain) >> generationShift; k.aead == nil || generation != k.generation {
		k.generation, k.aead = generation, k.derive(generation)
	}
	return k.aead.Seal(plain[:nonceSize], plain[:nonceSize], plain[nonceSize:], nil)
}

// open decrypts a datagram in place. One of an earlier generation counts as lost.
func (k *keys) open(datagram []byte) (plain []byte, ok bool) {
	if len(datagram) < overhead {
		return nil, false
	}
	if k.aead == nil {
		k.aead = k.derive(0)
	}
	generation, aead := packetNumber(datagram)>>generationShift, k.aead
	if generation == k.generation+1 {
		aead = k.derive(generation)
	}
	plain, err := aead.Open(datagram[nonceSize:nonceSize], datagram[:nonceSize], datagram[nonceSize:], nil)
	if err == nil && aead != k.aead {
		k.generation, k.aead = generation, aead
	}
	return plain, err == nil
}

func packetNumber(datagram []byte) uint64 { return le.Uint64(datagram[idSize:]) }
