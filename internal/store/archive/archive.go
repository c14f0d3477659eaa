// Package archive keeps a continuous backup in a directory or an S3-compatible bucket.
//
// Each shard writes a chain, which lasts for as long as its log loses no entry. A recovery, a reset or a
// restore begins another. No object is changed once it is written, and each is checked when it is read.
//
//	placewell                              the format, and the cluster that writes here
//	CHAIN/files/HASH                       a file of the shard's database, which bases share
//	CHAIN/bases/INDEX-INSTANT              a base: the names and hashes of all its files at one moment
//	CHAIN/log/AFTER-LAST-INSTANT-STATE     a segment: the commands in some entries of the log
//
// The other shards note a shard's removal, each as a chain that has only one empty segment.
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
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/placewell/placewell/internal/store/kv"
)

const (
	labelName = "placewell"
	// labelStart is followed by the cluster's name.
	labelStart = "placewell continuous backup 3\n"
	// An upload is given up after patience, and a second more for each slowestUpload bytes.
	patience      = 5 * time.Second
	slowestUpload = 128 << 10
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
	// list returns the whole names of the objects that begin with prefix and sort after the name after.
	list(ctx context.Context, prefix, after string) ([]string, error)
	remove(ctx context.Context, name string) error
}

// An Archive is the continuous backup at one target. It is safe for concurrent use.
type Archive struct {
	objects
	location string
}

// Open checks the form of a target, and does not reach for it yet.
func Open(target kv.BackupTarget) (*Archive, error) {
	if filepath.IsAbs(target.Location) {
		return &Archive{directory(target.Location), target.Location}, nil
	}
	bucket, err := openBucket(target)
	if err != nil {
		return nil, err
	}
	return &Archive{bucket, target.Location}, nil
}

// Claim labels the target as a cluster's, unless it is another's.
func (a *Archive) Claim(ctx context.Context, cluster string) error {
	if err := a.CheckClaim(ctx, cluster); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	label := []byte(labelStart + cluster)
	return a.upload(ctx, labelName, bytes.NewReader(label), int64(len(label)))
}

// CheckClaim fails unless the target has the cluster's label. A directory that is not mounted has none.
func (a *Archive) CheckClaim(ctx context.Context, cluster string) error {
	owner, err := a.owner(ctx)
	if err == nil && owner != cluster {
		return fmt.Errorf("%s holds the backup of another cluster", a.location)
	}
	return err
}

func (a *Archive) owner(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	label, err := a.readAll(ctx, labelName)
	if err != nil {
		return "", fmt.Errorf("no backup can be read at %s: %w", a.location, err)
	}
	cluster, known := bytes.CutPrefix(label, []byte(labelStart))
	if !known {
		return "", fmt.Errorf("%w, or is from a later release: its label does not start with %q", ErrDamaged, labelStart)
	}
	return string(cluster), nil
}

func (a *Archive) upload(ctx context.Context, name string, content io.Reader, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(size/slowestUpload)*time.Second)
	defer cancel()
	return a.put(ctx, name, content, size)
}

func (a *Archive) readAll(ctx context.Context, name string) ([]byte, error) {
	content, err := a.get(ctx, name)
	if err != nil {
		return nil, err
	}
	defer content.Close()
	return io.ReadAll(content)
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
	packed, err := a.readAll(ctx, name)
	if err != nil {
		return nil, err
	}
	end := max(len(packed)-sha256.Size, 0)
	if !bytes.Equal(packed[end:], checksum(name, packed[:end])) {
		return nil, fmt.Errorf("%w: %s does not match its checksum", ErrDamaged, name)
	}
	return s2.Decode(nil, packed[:end])
}
