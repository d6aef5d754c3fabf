package replica

// etcd maps all of its database, so one sector that cannot be read stops it even where no record lies. A node with
// peers takes their copy. A lone node moves its database to a new file, if that loses nothing.

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"go.etcd.io/etcd/server/v3/storage/datadir"

	"example.org/wick/internal/base/durable"
)

// leaveBadSectors reports whether it has made that move. Otherwise the database is as it was.
func (s *Replica) leaveBadSectors() (moved bool) {
	f := openFiles(s.cfg.Dir, examination{values: s.aead, hurry: true})
	defer f.close()
	if f.unread == nil || !f.db.isLone() || cmp.Or(f.dbDamage, f.log.damage, f.records.verdict(), f.checkSum()) != nil {
		return false
	}
	path := datadir.ToBackendFileName(s.cfg.Dir)
	draft, err := os.CreateTemp(datadir.ToSnapDir(s.cfg.Dir), "tmp") // see dropTemporaries
	if err == nil {
		err = copyReadable(draft, path)
		if err == nil {
			err = f.checkAlike(draft.Name())
		}
		s.noteScrub(linkFiles(s.cfg.Dir)) // so that whichever file is dropped is overwritten
		err = durable.Replace(path, draft, err)
	}
	if err != nil {
		s.cfg.Log.Error("the database cannot be moved off the disk's bad sectors", "why", err)
		return false
	}
	s.cfg.Log.Error("the disk has bad sectors, and the database has been moved off them with nothing lost: replace the disk", "why", f.unread)
	return true
}

// copyReadable leaves blank each page that cannot be read.
func copyReadable(to io.Writer, path string) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	size, err := from.Seek(0, io.SeekEnd)
	page := make([]byte, os.Getpagesize())
	for at := int64(0); at < size && err == nil; at += int64(len(page)) {
		n, _ := from.ReadAt(page, at)
		clear(page[n:])
		_, err = to.Write(page)
	}
	return err
}

// checkAlike fails unless another file has the same database, since a failing disk may give a page only once.
func (f *files) checkAlike(path string) error {
	var other files
	other.openDatabase(path)
	defer other.close()
	x := examination{values: f.records.values, hurry: true}
	x.run(context.Background(), other.db)
	if damage := cmp.Or(other.unread, other.dbDamage, x.verdict()); damage != nil {
		return damage
	}
	if x.present != f.records.present {
		return errors.New("it could not be read a second time")
	}
	return nil
}
