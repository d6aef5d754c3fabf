package archive

import (
	"net/http/httptest"
	"testing"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"example.org/wick/internal/rigs/known"
	"example.org/wick/internal/rigs/must"
)

func TestTheMarkersOfAnEarlierReleasesDeletionsAreCleared(t *testing.T) {
	t.Parallel()
	if known.Bug(t, "3099", "still lists "+deletedDocument) {
		return
	}
	ctx := t.Context()
	store := s3mem.New()
	must.Succeed(t, store.CreateBucket("tips"))
	must.Succeed(t, store.SetVersioningConfiguration("tips", gofakes3.VersioningConfiguration{Status: gofakes3.VersioningEnabled}))
	server := httptest.NewServer(gofakes3.New(store).Server())
	defer server.Close()
	b := must.Get(NewBucket(BucketConfig{URL: server.URL + "/tips", AccessKey: "a", SecretKey: "b"}))(t)
	must.Succeed(t, b.Put(ctx, deletedDocument, 0, []byte("a part")))
	must.Succeed(t, b.Logs()[0].Put(ctx, "log/0/a-part-1", []byte("a segment")))
	versions := func() []gofakes3.VersionItem { return must.Get(store.ListBucketVersions("tips", nil, nil))(t).Versions }
	for _, item := range versions() { // as an earlier release deleted
		version := item.(*gofakes3.Version)
		must.Get(store.DeleteObject("tips", version.Key))(t)
		must.Get(store.DeleteObjectVersion("tips", version.Key, version.VersionID))(t)
	}
	must.Succeed(t, b.clearMarkers(ctx))
	for _, item := range versions() {
		t.Errorf("the bucket still lists %s", item.(*gofakes3.DeleteMarker).Key)
	}
}

const deletedDocument = "ABCDEFGHIJKLMNOPQRSTUVWXYZ"
