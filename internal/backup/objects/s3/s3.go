// Package s3 is an objects.Store in a bucket. Only the command line imports it, which keeps its library out of users' programs.
package s3

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"keelson.dev/keelson/internal/backup/objects"
	"keelson.dev/keelson/internal/client/driver"
)

const (
	// firstPatience is short, since a store that has never answered is most likely at another address.
	firstPatience = 2 * time.Second
	// copyTime ends a copy for which the server only sends blanks.
	copyTime = 10 * time.Minute
	// coldCode is that of a read of an object that must first be thawed.
	coldCode = "InvalidObjectState"
)

// Bucket is the objects under a prefix.
type Bucket struct {
	client       *minio.Core
	answers      *wary
	creds        *credentials.Credentials
	name, prefix string
	patience     time.Duration
	hasAnswered  atomic.Bool
}

func (b *Bucket) String() string { return strings.TrimSuffix("s3://"+b.name+"/"+b.prefix, "/") }

// Create is part of objects.Store. The server checks the bytes against their sum.
func (b *Bucket) Create(ctx context.Context, name string, data []byte) error {
	sum := md5.Sum(data)
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	return b.try(ctx, "write", name, func() error {
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), base64.StdEncoding.EncodeToString(sum[:]), "", options)
		return err
	})
}

// Read is part of objects.Store.
func (b *Bucket) Read(ctx context.Context, name string, offset int64, into []byte) error {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+int64(len(into))-1); err != nil {
		return err
	}
	return b.try(ctx, "read", name, func() error {
		body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		if info.Size >= 0 && info.Size < int64(len(into)) {
			return objects.ErrShort
		}
		_, err = io.ReadFull(body, into)
		return err
	})
}

// Stat is part of objects.Store. It reads a byte, since the answer to a HEAD does not say who has missed what, nor that an object is cold.
func (b *Bucket) Stat(ctx context.Context, name string) (found objects.Info, err error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(0, 0); err != nil {
		return found, err
	}
	err = b.try(ctx, "read", name, func() error {
		body, info, header, err := b.client.GetObject(ctx, b.name, b.prefix+name, options)
		if err != nil {
			return err
		}
		defer body.Close()
		_, _ = io.CopyN(io.Discard, body, 2) // The connection can then be used again.
		if _, size, isPart := strings.Cut(header.Get("Content-Range"), "/"); isPart {
			info.Size, err = strconv.ParseInt(size, 10, 64)
		}
		found = objects.Info{Name: name, Size: info.Size, Tag: info.ETag, Written: info.LastModified}
		return err
	})
	if errors.Is(err, objects.ErrShort) { // It has no first byte.
		return objects.Info{Name: name}, nil
	}
	return found, err
}

// List is part of objects.Store. After a failure it goes on from its last name, and with new patience if it has come further.
func (b *Bucket) List(ctx context.Context, group string) ([]objects.Info, error) {
	var found []objects.Info
	options := minio.ListObjectsOptions{Prefix: b.prefix + group + "/"}
	for isWhole := false; !isWhole; {
		err := b.try(ctx, "list", group, func() error {
			from := options.StartAfter
			for object := range b.client.ListObjectsIter(ctx, b.name, options) {
				if object.Err != nil && options.StartAfter == from {
					return object.Err
				} else if object.Err != nil {
					return nil
				}
				if options.StartAfter = max(options.StartAfter, object.Key); !strings.HasSuffix(object.Key, "/") {
					found = append(found, objects.Info{
						Name: strings.TrimPrefix(object.Key, b.prefix), Size: object.Size, Tag: object.ETag, Written: object.LastModified,
						Cold: object.StorageClass == "GLACIER" || object.StorageClass == "DEEP_ARCHIVE",
					})
				}
			}
			isWhole = true
			return ctx.Err() // The library ends a list early then, without an error.
		})
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(found, func(a, b objects.Info) int { return strings.Compare(a.Name, b.Name) }) // Not every kind of bucket does.
	return slices.CompactFunc(found, func(a, b objects.Info) bool { return a.Name == b.Name }), nil
}

// KeepsVersions is part of objects.Versioned.
func (b *Bucket) KeepsVersions() bool { return b.answers.keepsVersions.Load() }

// Delete is part of objects.Store.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	err := b.try(ctx, "delete", name, func() error { return b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}) })
	if errors.Is(err, objects.ErrMissing) {
		return nil
	}
	return err
}

// Copy is part of objects.Copier.
func (b *Bucket) Copy(ctx context.Context, from, to string) error {
	ctx, cancel := context.WithTimeout(ctx, copyTime)
	defer cancel()
	return b.try(ctx, "copy", from, func() error {
		_, err := b.client.CopyObject(ctx, b.name, b.prefix+from, b.name, b.prefix+to, nil, minio.CopySrcOptions{}, minio.PutObjectOptions{})
		return err
	})
}

// try repeats a request while its failure may pass, and names the object in the last one.
func (b *Bucket) try(ctx context.Context, verb, name string, request func() error) error {
	var pause driver.Backoff
	for began := time.Now(); ; {
		err := request()
		if isRefusal(err) && b.hasNewKeys() {
			err = request()
		}
		if err == nil || errors.As(err, new(minio.ErrorResponse)) {
			b.hasAnswered.Store(true)
		}
		if err == nil {
			return nil
		}
		patience := b.patience
		if !b.hasAnswered.Load() {
			patience = min(patience, firstPatience)
		}
		if !mayPass(err) || time.Since(began) > patience || pause.Wait(ctx) != nil {
			return fmt.Errorf("%s %s/%s at %s: %w", verb, b, name, b.client.EndpointURL(), explain(verb, err))
		}
	}
}

// hasNewKeys looks for them at their source, where they may have been rotated.
func (b *Bucket) hasNewKeys() bool {
	before, err1 := b.creds.GetWithContext(nil)
	b.creds.Expire()
	after, err2 := b.creds.GetWithContext(nil)
	return errors.Join(err1, err2) == nil && after != before
}

func mayPass(err error) bool {
	if answer, ok := errors.AsType[minio.ErrorResponse](err); ok {
		switch answer.StatusCode {
		case http.StatusNotImplemented, http.StatusInsufficientStorage:
			return false
		case http.StatusRequestTimeout, http.StatusTooManyRequests:
			return true
		}
		return answer.StatusCode >= 500 || slices.Contains([]string{"RequestTimeout", "ConditionalRequestConflict", "OperationAborted", "BadDigest"}, answer.Code)
	}
	return errors.As(err, new(net.Error)) || errors.Is(err, errNotS3) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF)
}

func isRefusal(err error) bool {
	answer, _ := errors.AsType[minio.ErrorResponse](err)
	return answer.StatusCode == http.StatusForbidden && answer.Code != coldCode || answer.StatusCode == http.StatusUnauthorized || answer.Code == "ExpiredToken"
}

// rights are those that each kind of request needs. Without the right to list, a server may refuse to say that an object is missing.
var rights = map[string]string{
	"read":   "s3:GetObject, and s3:ListBucket on the whole bucket",
	"list":   "s3:ListBucket",
	"write":  "s3:PutObject",
	"copy":   "s3:GetObject and s3:PutObject",
	"delete": "s3:DeleteObject",
}

// explain gives the errors of package objects, and says what to do about the commonest others.
func explain(verb string, err error) error {
	answer, ok := errors.AsType[minio.ErrorResponse](err)
	switch {
	case !ok:
		return err
	case answer.Code == minio.NoSuchKey:
		return objects.ErrMissing
	case answer.StatusCode == http.StatusPreconditionFailed:
		return objects.ErrExists
	case answer.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return objects.ErrShort
	case answer.Code == minio.NoSuchBucket:
		return errors.New("there is no such bucket: create it, or correct its name")
	case answer.Code == coldCode:
		return objects.ErrCold
	case isRefusal(err):
		return fmt.Errorf("the store refuses, so check the credentials, which need %s: %s: %w", rights[verb], answer.Code, err)
	case answer.StatusCode >= 500:
		return fmt.Errorf("the store has failed, and may be full: %s: %w", answer.Code, err)
	}
	return fmt.Errorf("%s: %w", answer.Code, err)
}
