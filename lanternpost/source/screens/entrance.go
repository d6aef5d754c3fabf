package screens

import (
	"context"
	"errors"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/source"
	"example.org/wick/lanternpost/source/link"
	"example.org/wick/lanternpost/words"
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

func (s *Screens) begin(_ context.Context, f Form) (string, error) {
	e, err := s.readEntrance(f)
	if err != nil {
		return "", err
	}
	e = e.Draw()
	if earlier := s.now().Entrance; earlier != nil && !earlier.Return && earlier.Address == e.Address {
		e = *earlier // the source has only gone back a step, and may have noted it
	}
	s.client.Prepare(e)
	s.change(func(st *state) {
		st.Entrance = &e
		st.Noted = false
	})
	return "", nil
}

func (s *Screens) check(ctx context.Context, f Form) (string, error) {
	e := s.now().Entrance
	if e == nil {
		return "", nil
	}
	if err := source.CheckNoted(e.Codename, f.Get("codename")); err != nil {
		return "check", s.blame(f, "codename", err)
	}
	s.change(func(st *state) { st.Noted = true })
	return s.retry(ctx, f)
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
	st.Entrance = nil
	st.Noted = false
}

func (s *Screens) restart(context.Context, Form) (string, error) {
	s.change((*state).dropCodename)
	return "", nil
}

var errDiscarded = words.New("The page was reloaded before your conversation began. Throw away the codename that you were given, and begin again for a new one.")

// reloaded is called by the WebAssembly page, if its last run showed a codename that had not opened a conversation.
func (s *Screens) reloaded(context.Context, Form) (string, error) {
	if s.client.Stored() {
		return "", nil
	}
	return "", errDiscarded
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
