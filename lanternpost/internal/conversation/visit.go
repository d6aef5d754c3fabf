package conversation

// A session has no conversation until it has said hello, and if it is a return, until it has been given its codename's.
//
// A return that its source has given up may arrive late, and must not end the session that the source has opened
// since. No clock can tell which of the two came first. So a return takes the place of a session that is open only
// once its own source has saved a probe, which was written after that session was seen to have the conversation.

import (
	"errors"
	"slices"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost/internal/format"
	"example.org/wick/lanternpost/internal/ledger"
	"example.org/wick/lanternpost/tipline"
)

// A VisitStep is a visit, open for change within one Tx.
type VisitStep struct {
	Visit
	// Begins says that the source has asked for a new conversation. The caller is to give the visit to [Begin], and
	// not to finish it.
	Begins bool
	search bool // as in its hello

	tx     Tx
	status wick.Status
	saved  *Visit
}

// OpenVisit reads the visit of a session that has no box, and whatever has come of its hello.
func OpenVisit(tx Tx, now func() time.Time) *VisitStep {
	v := &VisitStep{tx: tx, status: tx.Status(), saved: DecodeVisit(tx.Get(VisitKey))}
	switch {
	case ledger.Over(v.status):
		return v
	case v.saved != nil:
		v.Visit = *v.saved
	case slices.ContainsFunc(v.status.Streams, func(st wick.StreamStatus) bool { return st.Released > 0 }):
		v.abort(reasonLost) // its box, or its visit, is lost
		return v
	default:
		v.Opened = now()
	}
	if v.Stage == Mute && v.greet() != nil {
		v.abort(reasonMalformed)
	}
	if chat, _ := tx.Stream(v.Chat); v.Probe > 0 && chat.Saved >= v.Probe {
		v.Probe = 0
	}
	return v
}

// Finish saves the visit, and reports whether it has changed.
func (v *VisitStep) Finish() (changed bool, err error) {
	hoarding := slices.ContainsFunc(v.status.Streams, func(st wick.StreamStatus) bool {
		return st.Class == wick.Bulk && st.Received > st.Released
	})
	if hoarding && v.status.SpoolFull {
		v.abort(reasonLoitered) // no editor could see these bytes, to delete them
	}
	changed = !v.Over() && (v.saved == nil || *v.saved != v.Visit)
	if changed {
		v.tx.Put(VisitKey, marshal(v.Visit))
	}
	if v.Over() && v.saved != nil {
		v.tx.Delete(VisitKey)
	}
	if v.Over() && v.tx.Get(askKey) != nil {
		v.tx.Delete(askKey)
	}
	if !v.Waiting() {
		v.forgetVoiding()
	}
	return changed, dropCancelled(v.tx, v.status)
}

func (v *VisitStep) forgetVoiding() {
	if v.tx.Get(VoidingKey) != nil {
		v.tx.Delete(VoidingKey)
	}
}

// Over reports that the session will carry nothing more.
func (v *VisitStep) Over() bool { return ledger.Over(v.status) }

// Waiting reports that the session is a return, and has had no answer.
func (v *VisitStep) Waiting() bool { return v.Stage == Returning && !v.Over() }

func (v *VisitStep) abort(reason string) {
	if !v.Over() {
		v.tx.Abort(reason)
		v.status.State = wick.Failed
	}
}

// greet reads the hello, on the first interactive stream, once a return's Ask is there too.
func (v *VisitStep) greet() error {
	open := slices.DeleteFunc(slices.Clone(v.status.Streams), func(st wick.StreamStatus) bool { return st.Reset })
	if len(open) > 1+format.MaxUploads {
		return format.ErrMalformed
	}
	chat := slices.IndexFunc(v.status.Streams, func(st wick.StreamStatus) bool { return st.Class == wick.Interactive })
	if chat < 0 {
		return nil
	}
	v.Chat = v.status.Streams[chat].ID
	arrived := v.tx.PeekFirst(v.Chat, 2*format.MaxFrame)
	frame, used, err := format.Decode(arrived)
	hello, ok := frame.(format.Hello)
	switch {
	case frame == nil:
		return err
	case ok && hello.Version < format.Version:
		v.tx.Write(v.Chat, format.Encode(format.Poll{})) // any frame that it does not know has it say that it is too old
		v.abort(reasonOutdated)
		return nil
	case !ok || int(hello.Revocations) != v.status.Revocations: // a proof from before a revocation may be a thief's copy
		return format.ErrMalformed
	}
	if hello.Return {
		size, err := v.keepAsk(arrived[used:])
		if size == 0 {
			return err
		}
		used += size
		v.Stage = Returning
		v.Known = hello.Known
	}
	if hello.Void {
		v.tx.Put(VoidingKey, []byte{1})
	}
	v.Begins = !hello.Return
	v.search = hello.Search
	v.Lookup = hello.LookupKey()
	return v.tx.Release(v.Chat, used)
}

// keepAsk saves the Ask at the start of some bytes. It returns the Ask's size, or zero if it is not all there.
func (v *VisitStep) keepAsk(arrived []byte) (size int, err error) {
	frame, size, err := format.Decode(arrived)
	_, ok := frame.(format.Ask)
	if frame != nil && !ok {
		return 0, format.ErrMalformed
	}
	if ok {
		v.tx.Put(askKey, arrived[:size])
	}
	return size, err
}

// Answered reports whether the source has saved a probe since a session was seen to have the conversation.
// It sends one if there has been none.
func (v *VisitStep) Answered(behind wick.SessionID) bool {
	if !v.Waiting() || v.Behind == behind {
		return v.Waiting() && v.Probe == 0
	}
	end, err := v.tx.Write(v.Chat, format.Encode(format.Probe{}))
	if err != nil {
		v.abort(reasonBusy) // the chat has room, unless its source has broken the rules
	}
	v.Behind = behind
	v.Probe = end
	return false
}

// TurnAway tells a returning source that there is no conversation for it here, with the bytes of an Elsewhere or an Unknown.
func (v *VisitStep) TurnAway(answer []byte) {
	if !v.Waiting() {
		return
	}
	v.Visit = Visit{Stage: TurnedAway, Opened: v.Opened, Chat: v.Chat}
	if _, err := v.tx.Write(v.Chat, answer); err != nil && !errors.Is(err, wick.ErrEnded) {
		v.abort(reasonMalformed)
	}
}

// Refuse fails a return whose conversation has had too many.
func (v *VisitStep) Refuse() { v.abort(reasonBusy) }

// Evict fails the session, to free its seat.
func (v *VisitStep) Evict() { v.abort(reasonLoitered) }

// Leads reports that a codename's lookup key leads to this conversation.
func (h *Head) Leads(lookup tipline.ID) bool {
	return h.Stage == Live && !h.Apart && h.Lookup == lookup
}
