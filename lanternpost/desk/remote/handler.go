package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"example.org/wick/internal/base/porch"
	"example.org/wick/lanternpost/desk/screens"
	"example.org/wick/lanternpost/filing"
)

var (
	errRequest = screens.BadInput("The desk could not read that request. It may be too large, or from a program of another release.")
	errEdition = screens.Refusal(http.StatusNotImplemented, "This desk and your lanternpost-editor are of different releases. Upgrade the older one.")
	errStore   = screens.Refusal(http.StatusServiceUnavailable, "The newsroom's cluster did not answer. It is safe to try again; if this goes on, tell your operator.")
)

type handler struct {
	*http.ServeMux
	store screens.Store
}

// Handler serves a store and a vault, which may be a [filing.Renewer], below [Path]. Each request's context must have its [screens.Caller].
func Handler(store screens.Store, vault filing.Vault) http.Handler {
	h := handler{http.NewServeMux(), store}
	signIn.serve(h, store.SignIn)
	invited.serve(h, store.Invited)
	join.serve(h, store.Join)
	who.serve(h, unasked(store.Who))
	signOut.serve(h, unanswered(func(ctx context.Context, _ none) error { return store.SignOut(ctx) }))
	people.serve(h, unasked(store.People))
	invite.serve(h, store.Invite)
	changeAccount.serve(h, unanswered(store.ChangeAccount))
	handOver.serve(h, store.HandOver)
	audit.serve(h, store.Audit)
	survey.serve(h, store.Survey)
	purge.serve(h, store.Purge)

	list.serve(h, store.List)
	look.serve(h, h.look)
	shown.serve(h, unanswered(store.Shown))
	answering.serve(h, unanswered(store.Answering))
	submit.serve(h, store.Submit)
	h.HandleFunc(Path+edition+submitEach, h.submitEach)
	h.HandleFunc(Path+edition+attach.name, h.attach)
	change.serve(h, unanswered(store.Change))
	changeSigned.serve(h, unanswered(store.Change))
	remove.serve(h, unanswered(store.Delete))
	bulk.serve(h, store.Bulk)
	h.HandleFunc(Path+edition+document.name, h.document)
	deleteDocument.serve(h, unanswered(store.DeleteDocument))
	beginExport.serve(h, h.beginExport)
	endExport.serve(h, unanswered(h.endExport))

	keyStore.serve(h, unasked(vault.KeyStore))
	addToKeyStore.serve(h, unanswered(vault.AddToKeyStore))
	publishList.serve(h, unanswered(func(ctx context.Context, p publication) error { return vault.PublishList(ctx, p.Signed, p.Personnel) }))
	if renewer, renews := vault.(filing.Renewer); renews {
		renewList.serve(h, unanswered(renewer.RenewList))
	}
	changes.serve(h, vault.Changes)
	changesNow.serve(h, vault.ChangesNow)
	logs.serve(h, func(ctx context.Context, wanted []filing.From) ([]log, error) {
		return packLogs(vault.Logs(ctx, wanted))
	})

	h.HandleFunc(Path, func(w http.ResponseWriter, _ *http.Request) { reply(w, any(nil), errEdition) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		h.ServeHTTP(w, r.WithContext(withTicket(r.Context(), r.Header.Get(ticketHeader))))
	})
}

func unasked[A any](fn func(context.Context) (A, error)) func(context.Context, none) (A, error) {
	return func(ctx context.Context, _ none) (A, error) { return fn(ctx) }
}

func unanswered[Q any](fn func(context.Context, Q) error) func(context.Context, Q) (none, error) {
	return func(ctx context.Context, q Q) (none, error) { return none{}, fn(ctx, q) }
}

func (m method[Q, A]) serve(h handler, fn func(context.Context, Q) (A, error)) {
	h.HandleFunc(Path+edition+m.name, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := within(r.Context(), m.limit)
		defer cancel()
		var q Q
		var a A
		err := h.admit(w, r, m.open, &q)
		if err == nil {
			a, err = fn(ctx, q)
		}
		reply(w, a, err)
	})
}

// within returns a context that ends after a limit, if there is one.
func within(ctx context.Context, limit time.Duration) (context.Context, context.CancelFunc) {
	if limit == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, limit)
}

// admit reads a call's argument.
func (h handler) admit(w http.ResponseWriter, r *http.Request, open bool, argument any) error {
	text, err := h.read(w, r, open)
	if err == nil && json.Unmarshal(text, argument) != nil {
		return errRequest
	}
	return err
}

// read returns a request's body, but takes no more of a stranger's than a sign-in needs.
func (h handler) read(w http.ResponseWriter, r *http.Request, open bool) ([]byte, error) {
	limit := int64(strangersRequest)
	if !open {
		if err := h.letIn(w, r); err != nil {
			return nil, err
		}
		limit = largestRequest
	}
	text := bytes.NewBuffer(make([]byte, 0, min(max(r.ContentLength, 0), limit, sharedBytes)+bytes.MinRead))
	if _, err := text.ReadFrom(http.MaxBytesReader(w, r.Body, limit)); err != nil {
		return nil, errRequest
	}
	return text.Bytes(), nil
}

func (h handler) letIn(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), screens.Patience)
	defer cancel()
	if _, err := h.store.Who(ctx); err != nil {
		return err
	}
	porch.LetIn(r)
	http.NewResponseController(w).SetWriteDeadline(time.Time{}) // a download takes as long as it takes
	return nil
}

func (h handler) attach(w http.ResponseWriter, r *http.Request) {
	var s screens.Submission
	var positions []int
	decoder := json.NewDecoder(io.LimitReader(r.Body, largestRequest))
	err := h.letIn(w, r)
	if err == nil && decoder.Decode(&s) != nil {
		err = errRequest
	}
	if err == nil {
		http.NewResponseController(w).SetReadDeadline(time.Now().Add(screens.FileTime))
		s.Content = func() io.Reader { return io.MultiReader(decoder.Buffered(), r.Body) }
		positions, err = h.store.Submit(r.Context(), s)
	}
	reply(w, positions, err)
}

const answerType = "application/octet-stream"

func reply[A any](w http.ResponseWriter, value A, err error) {
	w.Header().Set("Content-Type", answerType)
	json.NewEncoder(w).Encode(answerOf(value, err)) // it fails only if the client has gone
}

func answerOf[A any](value A, err error) answer[A] {
	problem, worded := errors.AsType[screens.Problem](err)
	if err != nil && !worded {
		problem = errStore
	}
	return answer[A]{value, problem}
}

func (h handler) look(ctx context.Context, l screens.Looking) (conversation, error) {
	c, err := h.store.Look(ctx, l)
	if err != nil {
		return conversation{}, err
	}
	return conversation{*c, pack(c.Items)}, nil
}

// beginExport only puts one in the audit log. The program packs it.
func (h handler) beginExport(ctx context.Context, t screens.Target) (ticket string, err error) {
	err = h.store.Export(ctx, t, func(ctx context.Context) error {
		ticket = screens.CallerOf(ctx).Ticket
		return screens.ErrPackedElsewhere
	})
	return ticket, err
}

// endExport never calls one failed, since a desk cannot know that the program has taken nothing.
func (h handler) endExport(ctx context.Context, end exportEnd) error {
	return h.store.Export(ctx, screens.Target{ID: end.ID}, func(context.Context) error {
		if !end.Whole {
			return screens.ErrStoppedShort
		}
		return nil
	})
}

func (h handler) document(w http.ResponseWriter, r *http.Request) {
	var part screens.Part
	if err := h.admit(w, r, document.open, &part); err != nil {
		reply(w, any(nil), err)
		return
	}
	doc, content, err := h.store.Document(r.Context(), part)
	doc.Name = ""
	reply(w, doc, err)
	if err == nil {
		defer content.Close()
		io.Copy(w, content) // the client knows the size, and so sees it stop short
	}
}

func packLogs(all []filing.Log, err error) ([]log, error) {
	packed := make([]log, len(all))
	for i, l := range all {
		packed[i] = log{l, pack(l.Entries), pack(l.Documents)}
		packed[i].Log.Entries = nil
		packed[i].Log.Documents = nil
	}
	return packed, err
}
