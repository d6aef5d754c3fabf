package archiver

import (
	"cmp"
	"context"
	"io"
	"time"
)

// An Amender reads the log's spool from a draft's stream. It returns what writes the copy that is to be restored in its place.
type Amender func(log io.Reader) (write func(copy io.Writer, logIsWhole bool) error, err error)

// goBack is a recovery from the log in all but what it installs. So the amender sees every write that the earlier cluster confirmed.
func (r *recovery) goBack(ctx context.Context) (Origin, error) {
	spool := newDraft(ctx, r.cfg, r.Restore)
	defer spool.abandon()
	if err := spool.flush(); err != nil { // the disk may be refused
		return Origin{}, err
	}
	var write func(io.Writer, bool) error
	r.Restore = func(_ context.Context, log io.Reader) (err error) {
		write, err = r.Amend(log)
		return err
	}
	if err := r.run(ctx); err != nil {
		return Origin{}, err
	}
	if err := r.spool.install(record{}); err != nil {
		return Origin{}, err
	}
	whole := r.isCurrent() || r.authoritiesSawEnd()
	from, to := io.Pipe()
	written := make(chan struct{})
	go func() {
		to.CloseWithError(write(to, whole))
		close(written)
	}()
	err := spool.explain(spool.AddBackup(from))
	from.Close()
	<-written
	was, malformed := parseRecord(spool.Record())
	if err := cmp.Or(err, malformed); err != nil {
		return Origin{}, err
	}
	origin := Origin{From: was.Cluster, Earlier: was.Origin.lineage(), Time: was.Time.Truncate(time.Second)}
	if err := spool.install(r.firstRecord(origin)); err != nil {
		return Origin{}, err
	}
	r.rememberRecovery()
	r.advance(r.total - r.done + 1)
	return origin, nil
}

// authoritiesSawEnd stands in for the operator's word that the log is whole.
func (r *recovery) authoritiesSawEnd() bool {
	end := r.rules.Time()
	return r.Authorities != nil && r.endsAt(end) && r.Authorities.EndedAt(end)
}
