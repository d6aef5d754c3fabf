package intake

import (
	"archive/zip"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"strings"

	"example.org/wick/api"
	"example.org/wick/internal/service/cells"
	"example.org/wick/internal/service/keyfile"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

// ReadBackup tells of every record and shared entry in a file from `wick cluster backup`, in no order. It is for
// a service that keeps more elsewhere, to see that it has all that they refer to. cfg is any node's.
func ReadBackup(cfg Config, path string, record func(Record), entry func(Entry)) error {
	return ReadBackupContext(context.Background(), cfg, path, record, entry)
}

// ReadBackupContext is ReadBackup, and stops when ctx ends.
func ReadBackupContext(ctx context.Context, cfg Config, path string, record func(Record), entry func(Entry)) error {
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return err
	}
	tell := teller(ctx, record, entry)
	read := func(open func() (io.ReadCloser, error)) error {
		backup, err := open()
		if err != nil {
			return err
		}
		defer backup.Close()
		return replica.ReadBackup(cfg.storeUnder(keys), backup, tell)
	}
	several, err := zip.OpenReader(path)
	if err != nil {
		return read(func() (io.ReadCloser, error) { return os.Open(path) })
	}
	defer several.Close()
	for number, file := range cells.PartsOf(&several.Reader) {
		cfg.Cell = api.Cell(number)
		err = errors.Join(err, read(file.Open))
	}
	return err
}

// ReadSpool is ReadBackupContext, for the spool of a node that is stopped, such as one that [Recover] has made.
func ReadSpool(ctx context.Context, cfg Config, record func(Record), entry func(Entry)) error {
	keys, err := keyfile.Load(cfg.Key)
	if err != nil {
		return err
	}
	spool := cfg.storeUnder(keys)
	from := salvaged(ctx, spool)
	defer from.Close()
	return replica.ReadBackup(spool, from, teller(ctx, record, entry))
}

func teller(ctx context.Context, record func(Record), entry func(Entry)) func(store.Entry) error {
	return func(e store.Entry) error {
		switch {
		case strings.HasPrefix(e.Key, recordSpace):
			asRecords(record)(e)
		case strings.HasPrefix(e.Key, sharedSpace):
			entry(shared(e))
		}
		return cmp.Or(ctx.Err(), unpackAll(e, "", record))
	}
}
