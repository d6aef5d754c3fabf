package rewrite

import (
	"bufio"
	"io"
	"strings"

	"example.org/wick/intake"
	"example.org/wick/internal/service/store"
	"example.org/wick/internal/service/store/replica"
)

// ReadCopy reads one cell's backup, of the present level. write then gives that backup again, with the changes that were made to w.
func ReadCopy(node intake.Config, backup io.Reader) (w *Rewrite, write func(io.Writer) error, err error) {
	w, cfg, err := begin(node)
	if err != nil {
		return nil, nil, err
	}
	buffered := bufio.NewReader(backup)
	if err := replica.CheckBackupFormat(buffered); err != nil {
		return nil, nil, err
	}
	image, err := replica.ReadBackupImage(cfg, buffered, w.Spool.Put)
	if err != nil {
		return nil, nil, err
	}
	return w, func(out io.Writer) error { return image.WriteBackup(out, w.Spool.All()) }, w.postDaybook()
}

// ReadLog reads the records and shared entries in the stream that [intake.Recovery.Amend] is given.
func ReadLog(node intake.Config, log io.Reader) (*Rewrite, error) {
	w, cfg, err := begin(node)
	if err != nil {
		return nil, err
	}
	put := func(e store.Entry) {
		if !strings.HasPrefix(e.Key, stateSpace) {
			w.Spool.Put(e)
		}
	}
	if err := replica.ReadDraft(cfg, log, put, w.Spool.Delete); err != nil {
		return nil, err
	}
	return w, w.postDaybook()
}
