package screens

import (
	"context"
	"errors"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/link"
)

// readAddress makes the newsroom of a link the one that is wanted.
func (s *Screens) readAddress(typed string) error {
	address, err := link.Read(typed)
	s.change(func(st *state) {
		st.Address = typed
		st.Wanted = address
		if err != nil {
			st.Field = "address"
		}
	})
	return err
}

// find takes a newsroom's address, or asks to be asked for another.
func (s *Screens) find(_ context.Context, f Form) (string, error) {
	if f.Has("address") && !f.Has("another") {
		return "", s.readAddress(f.Get("address"))
	}
	s.change(func(st *state) {
		st.Wanted = wick.Address{}
		st.dropCodename()
	})
	return "", nil
}

// blame marks a form's field as the cause of err, and keeps the codename that was typed.
func (s *Screens) blame(f Form, field string, err error) error {
	s.change(func(st *state) {
		st.Field = field
		st.Typed = f.Get("codename")
	})
	return err
}

func (s *Screens) readEntrance(f Form) (source.Entrance, error) {
	err := s.readAddress(f.Get("address"))
	return source.Entrance{Address: s.now().Wanted}, err
}

// draw returns a codename for a newsroom, and starts to stretch it. It gives the same one until that is dropped,
// since a source who has only gone back a step may have noted it.
func (s *Screens) draw(address wick.Address) source.Entrance {
	e := s.change(func(st *state) {
		if st.drawn.Address != address {
			st.drawn = source.Entrance{Address: address}.Draw()
		}
	}).drawn
	s.client.Prepare(e)
	return e
}

// begin leads to the codename.
func (s *Screens) begin(_ context.Context, f Form) (string, error) {
	e, err := s.readEntrance(f)
	if err != nil {
		return "", err
	}
	e = s.draw(e.Address)
	s.change(func(st *state) {
		st.Entrance = &e
		st.Noted = false
	})
	return "", nil
}

func (s *Screens) comeBack(ctx context.Context, f Form) (string, error) {
	e, err := s.readEntrance(f)
	if err != nil {
		return "return", s.blame(f, "address", err)
	}
	e.Return = true
	e.Codename, err = lanternpost.ParseCodename(f.Get("codename"))
	if err != nil {
		return "return", s.blame(f, "codename", err)
	}
	s.change(func(st *state) {
		st.Entrance = &e
		st.Noted = true
	})
	return s.retry(ctx, f)
}

// mustAsk reports that a return waits for the source's word on going with no proxy.
func (s *Screens) mustAsk(st state) bool {
	return st.Entrance != nil && st.Entrance.Return && !st.Direct && s.client.MustAsk()
}

func (s *Screens) goDirectly(ctx context.Context, f Form) (string, error) {
	s.change(func(st *state) { st.Direct = st.Entrance != nil })
	return s.retry(ctx, f)
}

func (s *Screens) retry(context.Context, Form) (string, error) {
	st := s.now()
	if st.Noted && st.Entrance != nil && !s.mustAsk(st) {
		e := *st.Entrance
		e.Constant = st.Constant
		e.NoHistory = st.NoHistory
		e.Early = true
		enter := func(ctx context.Context) error { return s.client.Enter(ctx, e) }
		s.attempt(connecting, enter, (*state).dropCodename)
	}
	return "", nil
}

func (st *state) dropCodename() {
	st.drawn = source.Entrance{}
	st.Entrance = nil
	st.Noted = false
}

func (s *Screens) restart(context.Context, Form) (string, error) {
	s.change((*state).dropCodename)
	return "", nil
}

func (s *Screens) unlock(ctx context.Context, f Form) (string, error) {
	codename, err := lanternpost.ParseCodename(f.Get("codename"))
	if err != nil {
		return "", s.blame(f, "codename", err)
	}
	if s.client.NeedsLink {
		if err := s.readAddress(f.Get("address")); err != nil {
			return "", s.blame(f, "address", err)
		}
		err = s.client.UnlockAt(ctx, s.now().Wanted, codename)
	} else {
		err = s.client.Unlock(ctx, codename)
	}
	switch {
	case errors.Is(err, source.ErrCodename):
		return "", s.blame(f, "codename", err)
	case err != nil:
		return "", s.blame(f, "", err)
	}
	return "", nil
}

// dropDocuments makes room in a folder that has none to open in, and tries again.
func (s *Screens) dropDocuments(ctx context.Context, f Form) (string, error) {
	if err := s.client.DropDocuments(); err != nil {
		return "", s.blame(f, "", err)
	}
	return s.unlock(ctx, f)
}
