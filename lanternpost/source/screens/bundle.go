package screens

import (
	"context"

	"example.org/wick/lanternpost/source"
)

// upload sends the document under review, as its form says. Only that very form's tick gives a bundle's names away.
func (s *Screens) upload(ctx context.Context, d *source.Document, f Form) (err error) {
	if d.Files == nil {
		return s.client.Upload(ctx, d, f.Get("name"))
	}
	if f.Has("own-names") {
		d, err = d.WithOwnNames()
	}
	if err != nil {
		return err
	}
	return s.client.Upload(ctx, d, d.Name)
}

// split has a bundle's files reviewed and sent one at a time.
func (s *Screens) split(_ context.Context, f Form) (string, error) {
	s.deciding.Lock()
	defer s.deciding.Unlock()
	s.change(func(st *state) {
		if d := st.underReview(f); d != nil && d.Files != nil && !st.Review.refused {
			st.Review.Waiting = d.Files
		}
	})
	return "", nil
}
