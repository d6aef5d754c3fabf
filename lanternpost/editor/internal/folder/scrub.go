package folder

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"go.etcd.io/bbolt"
)

// Scrub writes zeros over the file's free pages, if something was deleted before a time. It needs no room on the disk.
func (x *Index) Scrub(before time.Time) error {
	x.writing.Lock()
	defer x.writing.Unlock()
	since, err := x.getOne(noteTable, deletionKey)
	if since == nil || int64(binary.BigEndian.Uint64(since)) > before.Unix() {
		return err
	}
	return guarded(func() error {
		tx, err := x.beginAfterReaders()
		if err != nil {
			return err
		}
		defer tx.Rollback()
		if err := x.zeroFreePages(tx); err != nil {
			return err
		}
		return errors.Join(tx.Bucket([]byte(noteTable)).Delete(deletionKey), tx.Commit())
	})
}

// beginAfterReaders waits for those that may still use a page which has been freed since they began.
func (x *Index) beginAfterReaders() (*bbolt.Tx, error) {
	x.file.Lock()
	defer x.file.Unlock()
	return x.db.Begin(true)
}

// zeroFreePages touches only pages that the transaction itself could overwrite, so a crash harms nothing.
func (x *Index) zeroFreePages(tx *bbolt.Tx) error {
	file, err := os.OpenFile(x.path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	size := int64(x.db.Info().PageSize)
	zeros := make([]byte, size)
	content := make([]byte, size)
	for offset := int64(0); offset < tx.Size(); offset += size {
		page, err := tx.Page(int(offset / size))
		if err != nil {
			return err
		}
		if page.Type != "free" {
			continue
		}
		_, err = file.ReadAt(content, offset)
		if err == nil && !bytes.Equal(content, zeros) {
			_, err = file.WriteAt(zeros, offset)
		}
		if err != nil {
			return err
		}
	}
	return file.Sync()
}
