package driver

import (
	"cmp"
	"context"
)

// Try runs fn as one step, and does not wait for it to be saved. If fn returns [ErrWait], the
// channel is closed when it is worth trying again.
func (s *Session) Try(fn func(*Tx) error) (changed <-chan struct{}, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.contain(&err)
	size := s.unsavedSize
	tx := &Tx{s: s}
	work, err := tx.run(fn)
	if tx.seen.SpoolFull && !s.announced.SpoolFull {
		// The step found the spool full before any pass did, and may now wait for room. Only a pass
		// that knows this keeps checking, and wakes it when there is some.
		s.announced.SpoolFull = true
		work = true
	}
	if s.unsavedSize != size {
		s.handled = digest{} // the records are news too
	}
	if work {
		s.Kick()
	}
	if err != ErrWait {
		return nil, err
	}
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return s.changed, err
}

// Await tries fn until it returns something other than [ErrWait].
func (s *Session) Await(ctx context.Context, fn func(*Tx) error) error {
	for {
		changed, err := s.Try(fn)
		if err != ErrWait {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Settle is Await, and then waits until that step, and all that it saw, is saved. A session that has stopped
// saves nothing more, so fn must say whether that is an error.
func (s *Session) Settle(ctx context.Context, fn func(*Tx) error) error {
	var pass Pass
	err := s.Await(ctx, func(tx *Tx) error {
		pass = 0
		if tx.Stopped() == nil {
			pass = tx.Pass()
		}
		return fn(tx)
	})
	if err != nil {
		return err
	}
	return s.Await(ctx, pass.Saved)
}

// Update runs fn once, and waits until its step, and all that it saw, is saved. A step's error is an answer too, and waits likewise.
func (s *Session) Update(ctx context.Context, fn func(*Tx) error) error {
	refused := false
	err := s.Settle(ctx, func(tx *Tx) error {
		if err := cmp.Or(ctx.Err(), tx.Stopped(), tx.Crowded()); err != nil {
			return err
		}
		err := fn(tx)
		refused = err != ErrWait && cmp.Or(err, tx.err) != nil
		return err
	})
	if !refused {
		return err
	}
	return cmp.Or(s.Settle(ctx, (*Tx).Stopped), err)
}

// A Pass is the number of a pass. A step notes which one will save it, and can then wait for that.
type Pass uint64

// Saved returns nil once the pass is on disk, and until then [ErrWait].
func (pass Pass) Saved(tx *Tx) error {
	if tx.s.saved >= pass {
		return nil
	}
	return cmp.Or(tx.s.stopped, ErrWait)
}

// run calls fn, commits what it asked for, and reports whether that has left work for a pass.
func (tx *Tx) run(fn func(*Tx) error) (work bool, err error) {
	tx.box = tx.s.end.Box()
	err = fn(tx)
	tx.returned = true
	if err != nil || tx.err != nil {
		return false, cmp.Or(tx.err, err)
	}
	if len(tx.ops) == 0 && len(tx.records) == 0 && len(tx.onSaved) == 0 && !tx.confirm {
		return false, nil
	}
	if tx.s.stopped != nil {
		return false, tx.s.stopped
	}
	tx.commit()
	return true, nil
}

// commit applies the step to the session in memory. The next pass saves it.
func (tx *Tx) commit() {
	for _, op := range tx.ops {
		op()
	}
	s := tx.s
	s.pressing = s.pressing || len(tx.ops) > 0 || len(tx.records) > 0 && !tx.deferred
	s.deferred = s.deferred || tx.deferred
	if s.unsaved == nil && len(tx.records) > 0 {
		s.unsaved = make(records, len(tx.records))
	}
	for key, value := range tx.records {
		s.unsaved[tx.place(key)] = value
	}
	s.unsavedSize += tx.size + tx.beside
	s.confirm = s.confirm || tx.confirm
	s.onSaved = append(s.onSaved, tx.onSaved...)
	if tx.confirm {
		closeAndForget(&s.hurry)
	}
}
