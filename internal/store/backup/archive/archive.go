// Package archive keeps a continuous backup in a directory or an S3-compatible bucket.
//
// Each shard writes a chain, which copies one history of its log to one target. A recovery, a reset, a restore, old disks
// or a target that has lost the chain's end begin another. No object is changed once it is written, and each is checked when it is read.
//
//	placewell                              the format, and the cluster and store that write here
//	histories/note-NAME                    the chains that one cluster's managers had seen their store write
//	histories/outlived-NAME-NAME           the first of two notes went on, although the second claims its place
//	histories/writer-TERM-PROCESS-CHAIN    the leader that adds to a chain
//	orders/GIVEN-RETENTION                 an order that the shards have carried out
//	revoked/HASH                           the credentials that the shards' servers know to be revoked
//	CHAIN/files/HASH-INSTANT               a file of the shard's database, which bases share
//	CHAIN/bases/INDEX-INSTANT              a base: the names and objects of all its files at one moment
//	CHAIN/log/AFTER-LAST-INSTANT-STATE     a segment: the commands in some entries of the log
//	CHAIN/needs/INSTANT-SHARDS             the shards that have records from that instant on
//	CHAIN/needs/generation-NUMBER-INSTANT  a generation that the shard had entered by that instant
//	CHAIN/needs/tenure-INSTANT-NAME        the managers' leadership under which the commits after that instant were added
//	CHAIN/needs/dated-AT-AFTER-FROM-NAMES  the timescales on which the commits are dated, as in a kv.Agreement
//
// The other shards note a shard's removal, each as a chain that has only one empty segment, and names their own.
//
// The names say which instants can be restored, so that takes only a listing. Two leaders of a shard may write
// at once, for a moment. Both write committed entries, so their segments may overlap but never disagree.
package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/placewell/placewell/internal/store/manage"
)

var (
	// ErrDamaged marks a backup that has lost an object, or some bytes of one.
	ErrDamaged = errors.New("the backup is damaged")
	// ErrNoKeys marks a bucket for which no keys were given.
	ErrNoKeys = errors.New("a bucket needs an access key and a secret key")
)

// objects is a place for named objects. One that is put appears whole or not at all.
type objects interface {
	put(ctx context.Context, name string, content io.Reader, size int64) error
	// get fails with fs.ErrNotExist if there is no such object.
	get(ctx context.Context, name string) (io.ReadCloser, error)
	// find is get without the content.
	find(ctx context.Context, name string) error
	// list visits the whole names of the objects that begin with prefix. It may pass over those up to the name after.
	list(ctx context.Context, prefix, after string, visit func(name string)) error
	remove(ctx context.Context, name string) error
}

// An Archive is the continuous backup at one target. It is safe for concurrent use, but PutBase and Prune must take turns.
type Archive struct {
	place        objects
	location     string
	stalledAfter time.Duration
	// unlisted names, by their hashes, the objects that were put for a base which then failed. The next try goes on from them.
	unlisted   map[string]string
	leftBehind atomic.Int32 // calls that were given up, and have not returned
}

// Open checks the form of a target, and does not reach for it yet.
func Open(target manage.BackupTarget) (*Archive, error) {
	if filepath.IsAbs(target.Location) {
		return &Archive{place: directory(target.Location), location: target.Location, stalledAfter: stalledAfter}, nil
	}
	bucket, err := openBucket(target)
	if err != nil {
		return nil, err
	}
	return &Archive{place: bucket, location: target.Location, stalledAfter: stalledAfter}, nil
}

// lossOf takes the absence of an object that must exist for damage.
func lossOf(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

func unlessDamaged(err error) error {
	if errors.Is(err, ErrDamaged) {
		return nil
	}
	return err
}

// checksum covers an object's name too, since that says what the object holds.
func checksum(name string, packed []byte) []byte {
	hash := sha256.New()
	hash.Write([]byte(name))
	hash.Write(packed)
	return hash.Sum(nil)
}

// putPacked compresses an object, and appends its checksum.
func (a *Archive) putPacked(ctx context.Context, name string, content []byte) error {
	packed := s2.Encode(nil, content)
	packed = append(packed, checksum(name, packed)...)
	return a.upload(ctx, name, bytes.NewReader(packed), int64(len(packed)))
}

func (a *Archive) getPacked(ctx context.Context, name string) ([]byte, error) {
	packed, err := read(ctx, a, name, io.ReadAll)
	if err != nil {
		return nil, err
	}
	end := max(len(packed)-sha256.Size, 0)
	if !bytes.Equal(packed[end:], checksum(name, packed[:end])) {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, name)
	}
	return s2.Decode(nil, packed[:end])
}
