package hostile

// This file is what the attacker does to the tip line. Its frames are those of docs/lanternpost.md.

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.org/wick"
	"example.org/wick/internal/base/wire"
	"example.org/wick/internal/network/mixnet"
	"example.org/wick/internal/protocol/limits"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/protocol/stream"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/entry"
)

const (
	chatStream = stream.ID(0)
	// A forger hears no acknowledgements, so it sends what must arrive several times.
	confirmCopies = 2
	poisonCopies  = 5
	// dripRepeats is how many of its last bytes each packet of a drip repeats, so that loss leaves no gap.
	dripRepeats = 3000
	// mostCrumbs is less than an offer.
	mostCrumbs    = 50
	uploadsAtOnce = 4
	// A rush opens a session for each rushShare packets, and uses only each link's rushSeats newest.
	rushShare = 10
	rushSeats = 4
	// helloEvery is how often each link tries for another seat whatever the trick, which keeps the solvers busy.
	helloEvery = 400 * time.Millisecond
	// stepTimeout gives up one write or dial of a real client's, so that it can go on to the next trick.
	stepTimeout = 10 * time.Second
)

func tipFrame(kind byte, body ...[]byte) []byte {
	joined := slices.Concat(body...)
	return append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(joined))), joined...)
}

func tipHello(returning byte, proof []byte) []byte {
	const (
		frameHello = 1
		version    = 5
	)
	return tipFrame(frameHello, []byte{version, returning}, proof, make([]byte, 2+len(lanternpost.ID{})))
}

// entryIDs gives each entry its own, or the newsroom would take it for one that it has.
var entryIDs atomic.Uint64

// tipEntry returns a plain entry that refers to none, with no number and no time.
func tipEntry(kind entry.Kind, rest ...[]byte) []byte {
	const frameEntry = 12
	id := binary.BigEndian.AppendUint64(nil, entryIDs.Add(1))
	return tipFrame(frameEntry, id, []byte{byte(kind)}, make([]byte, 1+8+4+4), slices.Concat(rest...))
}

func tipText(text []byte) []byte { return tipEntry(entry.Message, text) }
func tinyMessage() []byte        { return tipText([]byte("x")) }

func tipOffer(size uint64, hash []byte) []byte {
	return tipEntry(entry.Document, binary.BigEndian.AppendUint64(nil, size), hash, make([]byte, 1+sha256.Size+1), []byte("leak.pdf"))
}

// A seat is a forged session with a conversation.
type seat struct {
	*forger
	chat   []byte // all that it has said
	pieces int    // that it has left unfinished

	bulk   int // the number of its next bulk stream
	crumbs int // that it has sent on each stream
}

// sendChat sends part of the chat.
func (s *seat) sendChat(from, to int) {
	sum := crc32.Checksum(s.chat[:to], castagnoli)
	s.write(nil, pieceWithSum(chatStream, from, s.chat[from:to], sum))
}

// A raider is one link of the raid's, and the sessions that it has opened.
type raider struct {
	*intruder
	all    []*forger
	seats  []*seat // those that are still talking
	turn   int
	opened int
}

// forge plays the tricks that need forged packets.
func (r *raid) forge(in *intruder, tick func() bool) {
	link := rate.NewLimiter(linkRate, 4)
	in.pace = func() {
		link.Wait(r.ctx)
		r.spend(wireSize)
	}
	me := &raider{intruder: in}
	for helloAt := time.Now(); tick(); {
		trick := r.trick()
		for _, secrets := range in.attend() {
			if trick != trickAbandon {
				me.sit(newForger(in, secrets))
			}
		}
		rushes := trick == trickRush && mixnet.Rand.IntN(rushShare) == 0
		if trick == trickSeats || trick == trickAbandon || rushes || time.Now().After(helloAt) {
			helloAt = time.Now().Add(helloEvery)
			in.begin()
		}
		if len(me.seats) > 0 {
			me.play(trick)
		}
	}
}

// sit confirms a new session, in each of the ways that could keep a seat or leave a record.
func (me *raider) sit(f *forger) {
	s := &seat{forger: f, chat: append(tipHello(0, noise(32)), tinyMessage()...)}
	me.opened++
	switch me.opened % 8 {
	case 0:
		s.chat = nil
	case 2:
		s.chat = tipHello(0, noise(32))
	case 4:
		s.chat = tipHello(1, noise(32)) // a return to nothing
	case 6:
		f.cause = session.Aborted // it leaves a tip, and gives its seat back
	default:
		me.seats = append(me.seats, s)
	}
	for range confirmCopies {
		if s.chat == nil {
			f.write(nil, nil)
		} else {
			s.sendChat(0, len(s.chat))
		}
	}
	me.all = append(me.all, f)
}

// play sends the next packets of a trick. The sessions take turns, so that none meets its quota soon.
func (me *raider) play(trick trick) {
	me.turn++
	at := me.turn % len(me.seats)
	if trick == trickRush {
		at = max(len(me.seats)-1-me.turn%rushSeats, 0)
	}
	s := me.seats[at]
	switch trick {
	case trickStock:
		f := me.all[me.turn%len(me.all)]
		f.write(f.supply(f.noiseBlocks(), time.Now().AddDate(100, 0, 0)), nil)
	case trickPoison:
		s.poison()
		me.seats = slices.Delete(me.seats, at, at+1) // its chat may have a gap now
	case trickDrip, trickRush:
		s.chat = append(s.chat, tinyMessage()...)
		s.sendChat(max(len(s.chat)-dripRepeats, 0), len(s.chat))
	case trickUnfinished:
		s.leaveUnfinished()
	case trickCrumbs:
		s.crumble()
	case trickEmpty:
		s.sendEmptyDocuments()
	case trickClaims:
		s.claim()
	case trickReplay:
		me.post(me.welcomed)
	case trickBabble:
		s.babble(mixnet.Rand.IntN(babbleKinds))
	}
}

// poison has one step meet a whole window of the shortest messages.
func (s *seat) poison() {
	start := len(s.chat)
	for range (limits.InteractiveWindow - start) / len(tinyMessage()) {
		s.chat = append(s.chat, tinyMessage()...)
	}
	for from := start + pieceSize; from < len(s.chat); from += pieceSize {
		for range poisonCopies {
			s.sendChat(from, min(from+pieceSize, len(s.chat)))
		}
	}
	for range poisonCopies {
		s.sendChat(0, pieceSize)
		s.sendChat(pieceSize, start+pieceSize)
	}
}

// leaveUnfinished sends pieces that can never be put in order, on the chat and on four uploads.
func (s *seat) leaveUnfinished() {
	const piecesInATurn = 10
	content := noise(pieceSize)
	for range piecesInATurn {
		ids := []stream.ID{chatStream, 2, 6, 10, 14}
		s.write(nil, piece(ids[s.pieces%len(ids)], 2*len(s.chat)+pieceSize+s.pieces/len(ids)*pieceSize, content))
		s.pieces++
	}
}

func bulkStream(number int) stream.ID { return stream.ID(4*number + 2) }

// report returns a frame that says how much of a stream has been written. One that is settled may be forgotten.
func report(id stream.ID, written int, abandoned, settled bool) []byte {
	frame := wire.AppendFlags(wire.AppendUints(nil, frameReport, uint64(id)), false, false, false, abandoned, settled)
	return wire.AppendUints(frame, 0, uint64(written), 0, 0, 0, 0)
}

// abandonEarlier returns frames that rid the session of its last bulk streams, whichever of them arrived.
func (s *seat) abandonEarlier() (frames []byte) {
	for number := max(s.bulk-limits.MaxStreams, 0); number < s.bulk; number++ {
		frames = append(frames, report(bulkStream(number), 0, true, true)...)
	}
	return frames
}

var endlessOffer = tipOffer(0, make([]byte, sha256.Size))

// crumble adds a byte to four offers that never end, and to all the further chats that there can be, which it has reset.
func (s *seat) crumble() {
	s.crumbs = min(s.crumbs+1, mostCrumbs)
	content := endlessOffer[:s.crumbs]
	var frames []byte
	for number := 1; number < limits.MaxStreams; number++ {
		id := stream.ID(4 * number)
		frames = slices.Concat(frames, report(id, 0, true, false), piece(id, 0, make([]byte, s.crumbs)))
	}
	for number := range uploadsAtOnce {
		frames = append(frames, piece(bulkStream(s.bulk+number), 0, content)...)
	}
	s.write(nil, frames)
}

// sendEmptyDocuments sends as many at once as the rules allow.
func (s *seat) sendEmptyDocuments() {
	if s.crumbs > 0 {
		s.crumbs = 0
		s.bulk += uploadsAtOnce
	}
	frames := s.abandonEarlier()
	hash := sha256.Sum256(nil)
	for range uploadsAtOnce {
		frames = append(frames, piece(bulkStream(s.bulk), 0, tipOffer(0, hash[:]))...)
		s.bulk++
	}
	s.write(nil, frames)
}

// claim asks for a whole window's grant, and will never use it.
func (s *seat) claim() {
	s.write(nil, append(s.abandonEarlier(), report(bulkStream(s.bulk), limits.BulkWindow, false, false)...))
}

// impose plays the tricks that need a transport which repairs its losses, with the real client.
func (r *raid) impose(t testnet.T) {
	proof := noise(32)
	shard := wick.Shard(mixnet.Rand.IntN(wick.Shards)) // a return to any other would be sent elsewhere
	var chat, upload *wick.Stream
	var held *wick.Session
	begin := func(returning byte) {
		ctx, cancel := context.WithTimeout(r.ctx, 3*stepTimeout)
		defer cancel()
		cfg := wick.Config{Network: r.file, Pacing: wick.Fast, Proxy: wick.NoProxy, Dir: t.TempDir(), Key: [32]byte(noise(32)), DialContext: r.dialMetered, Returning: returning == 1, Shard: &shard}
		next, err := wick.Dial(ctx, r.Address, cfg)
		if err != nil {
			return
		}
		if held != nil {
			held.Close()
		}
		held = next
		upload = nil
		chat, err = held.OpenStream(ctx, wick.Interactive)
		if err == nil {
			chat.Write(tipHello(returning, proof))
			chat.WaitSaved(ctx)
		}
	}
	text := noise(lanternpost.MaxText)
	unsaid := []byte(nil)
	for r.ctx.Err() == nil {
		switch trick := r.trick(); {
		case chat == nil:
			begin(0)
		case trick == trickReturns:
			begin(1)
			unsaid = nil
		case trick == trickChat:
			if len(unsaid) == 0 {
				unsaid = tipText(text)
			}
			unsaid = unsaid[writeSome(chat, unsaid):]
		case trick == trickDocuments && upload == nil:
			upload = offer(r.ctx, held)
		case trick == trickDocuments:
			writeSome(upload, text)
		default:
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// writeSome writes what it can within a second, and after an error waits for the rest of that.
func writeSome(st *wick.Stream, p []byte) int {
	deadline := time.Now().Add(time.Second)
	st.SetWriteDeadline(deadline)
	n, err := st.Write(p)
	if err != nil {
		time.Sleep(time.Until(deadline))
	}
	return n
}

// offer begins the largest document, or returns nil.
func offer(ctx context.Context, held *wick.Session) *wick.Stream {
	upload, err := held.OpenStream(ctx, wick.Bulk)
	if err != nil {
		time.Sleep(time.Second)
		return nil
	}
	upload.Write(tipOffer(lanternpost.MaxDocument, noise(sha256.Size)))
	return upload
}
