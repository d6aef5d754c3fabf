package archive

// This file deletes from a bucket, and leaves nothing: no object, no version, and no delete marker.
// A marker keeps a part's name, which gives its document's size, and every listing has to walk past it.

import (
	"cmp"
	"context"
	"iter"
	"regexp"
	"slices"

	"github.com/minio/minio-go/v7"
	"golang.org/x/sync/errgroup"

	"example.org/wick/internal/base/stall"
	"example.org/wick/internal/base/when"
)

// deletesAtOnce is as many connections as the client keeps. Not every store can delete several objects in one request.
const deletesAtOnce = 16

// Delete implements Archive.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	parts := slices.Collect(b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: name + "/"}))
	if err := b.removeEach(ctx, slices.Values(parts)); err != nil {
		return err
	}
	if len(parts) > 0 && !b.versions.suspended.Load() { // the answer shows [versionWatch] whether a marker is left
		if _, err := b.get(ctx, parts[0].Key, 1); unlessMissing(err) != nil {
			return err
		}
	}
	return b.deleteVersions(ctx, name+"/", func(string) bool { return true })
}

// remove deletes an object, or one version. Some stores call it an error if that is gone already.
func (b *Bucket) remove(ctx context.Context, key, version string) error {
	err := b.client.RemoveObject(ctx, b.name, key, minio.RemoveObjectOptions{VersionID: version})
	if code := minio.ToErrorResponse(err).Code; code == minio.NoSuchKey || code == minio.NoSuchVersion {
		return nil
	}
	return err
}

func (b *Bucket) removeEach(ctx context.Context, objects iter.Seq[minio.ObjectInfo]) error {
	group, removing := errgroup.WithContext(ctx)
	group.SetLimit(deletesAtOnce)
	for object := range objects {
		if object.Err != nil || removing.Err() != nil {
			return cmp.Or(group.Wait(), object.Err, ctx.Err())
		}
		group.Go(func() error { return b.remove(removing, object.Key, object.VersionID) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// deleteVersions removes what a deletion has only hidden, and then its markers. If the key may not, the checks say so, and deletions go on.
func (b *Bucket) deleteVersions(ctx context.Context, prefix string, deleted func(key string) bool) error {
	if !b.versions.suspended.Load() {
		return nil
	}
	var versions, markers []minio.ObjectInfo
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, WithVersions: true}) {
		switch {
		case object.Err == nil && !deleted(object.Key):
		case object.IsDeleteMarker:
			markers = append(markers, object)
		default:
			versions = append(versions, object)
		}
	}
	err := b.removeEach(ctx, slices.Values(versions))
	if err == nil { // without its marker, an older version would show again
		err = b.removeEach(ctx, slices.Values(markers))
	}
	denied := minio.ToErrorResponse(err).Code == minio.AccessDenied
	if err == nil || denied {
		b.versions.denied.Store(denied)
		return ctx.Err()
	}
	return err
}

// usedOnce matches the names of the log's objects and of probes. Any other may be stored again, in the place of a marker that is about to be removed.
var usedOnce = regexp.MustCompile(`^(log/\d+/.*-part-|log/probe/|probe-)`)

// clearMarkers removes those that hide nothing, as earlier releases and interrupted deletions have left them.
func (b *Bucket) clearMarkers(ctx context.Context) error {
	for _, prefix := range []string{"log/", "probe-"} {
		versions := b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true})
		if err := b.removeInBatches(ctx, loneMarkers(ctx, versions)); err != nil {
			return err
		}
	}
	return nil
}

// removeInBatches is for the millions that a month leaves. A store that has markers can delete a thousand in one request.
func (b *Bucket) removeInBatches(ctx context.Context, objects iter.Seq[minio.ObjectInfo]) error {
	var listing error
	results, err := b.client.RemoveObjectsWithIter(ctx, b.name, func(yield func(minio.ObjectInfo) bool) {
		for object := range objects {
			listing = object.Err
			if listing != nil || !yield(object) {
				return
			}
		}
	}, minio.RemoveObjectsOptions{})
	if err != nil {
		return err
	}
	for result := range results {
		if result.Err != nil && minio.ToErrorResponse(result.Err).Code != minio.NoSuchKey {
			return result.Err
		}
	}
	return cmp.Or(listing, ctx.Err())
}

// loneMarkers yields each marker that is its key's only version, and any error. A key's versions are listed together.
func loneMarkers(ctx context.Context, versions iter.Seq[minio.ObjectInfo]) iter.Seq[minio.ObjectInfo] {
	return func(yield func(minio.ObjectInfo) bool) {
		var last minio.ObjectInfo
		lone := false
		for version := range versions {
			if version.Err != nil {
				yield(version)
				return
			}
			if lone && version.Key != last.Key && !yield(last) {
				return
			}
			lone = version.Key != last.Key && version.IsDeleteMarker && version.IsLatest && usedOnce.MatchString(version.Key)
			last = version
		}
		if lone && ctx.Err() == nil {
			yield(last)
		}
	}
}

// keepClearingMarkers waits for a probe's deletion to show whether the bucket has markers, and ends once it has cleared them.
func (c *Client) keepClearingMarkers(ctx context.Context, b *Bucket) {
	for pause := probeAgain; ctx.Err() == nil; pause = probeEvery {
		when.Sleep(ctx, pause)
		if !b.versions.suspended.Load() {
			continue
		}
		err := stall.Do(ctx, requestTimeout, b.clearMarkers)
		if err == nil || ctx.Err() != nil {
			return
		}
		c.log.Warn("could not remove old delete markers, which slow every listing", "archive", b.String(), "err", err)
	}
}
