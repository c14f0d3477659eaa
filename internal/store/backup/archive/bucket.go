package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/placewell/placewell/internal/store/manage"
)

// A bucket keeps objects under a prefix in an S3-compatible service.
type bucket struct {
	client       minio.Core
	name, prefix string
}

// openBucket gives the library its keys, endpoint and region, so that it looks nothing up by itself.
// Its errors do not repeat the URL, which may have a key in it by mistake.
func openBucket(target manage.BackupTarget) (*bucket, error) {
	location, err := url.Parse(target.Location)
	if err != nil || location.Scheme != "https" && location.Scheme != "http" {
		return nil, errors.New("a backup's target must be an absolute path, or a URL such as https://HOST/BUCKET/PREFIX?region=REGION")
	}
	name, prefix, _ := strings.Cut(strings.Trim(location.Path, "/"), "/")
	query := location.Query()
	region := cmp.Or(query.Get("region"), "us-east-1")
	query.Del("region")
	switch {
	case location.User != nil || len(query) > 0:
		return nil, errors.New("a backup's URL is shown in `status`, so it may have no user, and no parameter but region")
	case name == "":
		return nil, errors.New("a backup's URL must name a bucket, as in https://HOST/BUCKET")
	case target.AccessKey == "" || target.SecretKey == "":
		return nil, ErrNoKeys
	}
	client, err := minio.NewCore(location.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(target.AccessKey, target.SecretKey, ""),
		Secure: location.Scheme == "https", Region: region, MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{*client, name, strings.TrimPrefix(prefix+"/", "/")}, nil
}

func (b *bucket) put(ctx context.Context, name string, content io.Reader, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, patience+uploadTime(size))
	defer cancel()
	_, err := b.client.Client.PutObject(ctx, b.name, b.prefix+name, content, size, minio.PutObjectOptions{DisableMultipart: true})
	return err
}

func (b *bucket) get(ctx context.Context, name string) (io.ReadCloser, error) {
	content, _, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).StatusCode >= http.StatusInternalServerError {
		return nil, fmt.Errorf("%w: %w", errBrokeOff, err)
	}
	return content, notExistIfAbsent(name, err)
}

func (b *bucket) find(ctx context.Context, name string) error {
	_, err := b.client.StatObject(ctx, b.name, b.prefix+name, minio.StatObjectOptions{})
	return notExistIfAbsent(name, err)
}

func notExistIfAbsent(name string, err error) error {
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return fmt.Errorf("%s: %w", name, fs.ErrNotExist)
	}
	return err
}

func (b *bucket) list(ctx context.Context, prefix, after string, visit func(name string)) error {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, Recursive: true}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		switch {
		case object.Err == nil:
			visit(strings.TrimPrefix(object.Key, b.prefix))
		case minio.ToErrorResponse(object.Err).Code != "":
			return object.Err // The service has refused it.
		default:
			return fmt.Errorf("%w: %w", errBrokeOff, object.Err)
		}
	}
	return ctx.Err() // The library ends a cancelled listing as if it were whole.
}

func (b *bucket) remove(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
}
