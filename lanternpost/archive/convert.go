package archive

import (
	"context"

	"example.org/wick/internal/service/rewrite"
	"example.org/wick/lanternpost/internal/migrate"
)

// Converting returns a context in which a spool or a backup from before level 5 is converted, before anything reads it.
func Converting(ctx context.Context, archive Archive) context.Context {
	var old *migrate.Archive
	switch a := archive.(type) {
	case nil:
	case Folder:
		old = &migrate.Archive{Put: a.Put, Get: a.Get, Folder: string(a)}
	case *Bucket:
		old = &migrate.Archive{Put: a.Put, Get: a.Get, Object: a.object}
	default:
		old = new(migrate.Archive)
	}
	return rewrite.With(ctx, migrate.Conversion(ctx, old))
}
