package newsroom

import (
	"context"

	"example.org/wick/internal/service/rewrite"
	"example.org/wick/lanternpost/internal/migrate"
)

// packTables are those of the records that conversations share keys for, once they have no session.
var packTables = []string{"head", "log", "id", "document"}

// converting returns a context in which a spool or a backup from before level 5 is converted, before anything reads it.
func converting(ctx context.Context, archive Archive) context.Context {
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
