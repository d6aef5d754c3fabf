package main

// The hostile desk's side towards a source. The frames are those of docs/lanternpost.md.

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.org/wick"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/sealing"
)

const (
	helloFrame   = 1
	entryFrame   = 12
	askFrame     = 13
	welcomeFrame = 15
)

var frameKinds = map[lanternpost.Kind]uint8{lanternpost.FromSource: 1, lanternpost.FromEditor: 2, lanternpost.Upload: 3, lanternpost.Audience: 6}

type entryHead struct {
	ID           lanternpost.EntryID
	Kind         uint8
	Format       lanternpost.Format
	Refers       lanternpost.EntryID
	Number, Time uint32
}

type fileHead struct {
	Size     int64
	Hash     lanternpost.Hash
	Sealed   bool
	Original lanternpost.Hash
	Fate     uint8
}

func frame(kind uint8, fields ...any) []byte {
	var body []byte
	for _, field := range fields {
		body, _ = binary.Append(body, binary.BigEndian, field)
	}
	return append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(body))), body...)
}

func (e filed) frame(number uint32) []byte {
	head := entryHead{e.ID, frameKinds[e.Entry.Kind], e.Format, e.Refers, number, uint32(origin.Unix())}
	d := e.Entry.Document
	if d == nil {
		return frame(entryFrame, head, e.Entry.Text)
	}
	file := fileHead{d.Size, d.Hash, d.Sealed, d.Original, uint8(d.Verdict)}
	if d.Deleted {
		file.Fate += 4
	}
	return frame(entryFrame, head, file, e.Entry.Text)
}

func unframe(body []byte) filed {
	var head entryHead
	size, _ := binary.Decode(body, binary.BigEndian, &head)
	e := filed{ID: head.ID, Refers: head.Refers, Format: head.Format}
	for kind, number := range frameKinds {
		if number == head.Kind {
			e.Entry.Kind = kind
		}
	}
	if e.Entry.Kind == lanternpost.Upload {
		var file fileHead
		more, _ := binary.Decode(body[size:], binary.BigEndian, &file)
		size += more
		e.Entry.Document = &lanternpost.Document{Size: file.Size, Hash: file.Hash, Sealed: file.Sealed, Original: file.Original, Verdict: lanternpost.Verdict(file.Fate)}
	}
	e.Entry.Text = body[size:]
	return e
}

// tap returns what the real desk sends a source that returns, and that source's public key.
func (w *world) tap(p *person) (entries []filed, welcome []byte, identity sealing.Identity) {
	address, err := wick.ParseAddress(w.address)
	must(err)
	network, err := wick.LoadNetwork(w.network)
	must(err)
	secret := lanternpost.Codename(p.codename).Secret(w.address)
	key := func(name string) [32]byte {
		derived, _ := hkdf.Expand(sha256.New, secret[:], "lanternpost 1 "+name, 32)
		return [32]byte(derived)
	}
	proof := key("proof")
	for range 1000 {
		proof = sha256.Sum256(append([]byte("lanternpost 1 earlier "), proof[:]...))
	}
	session, err := wick.Dial(context.Background(), address, wick.Config{Network: network, Proxy: wick.NoProxy, Shard: new(wick.SessionID(secret.ID()).Shard())})
	must(err)
	defer session.Close()
	chat, err := session.OpenStream(context.Background(), wick.Interactive)
	must(err)
	chat.SetDeadline(time.Now().Add(time.Minute))
	const (
		version = 5
		returns = 1
	)
	chat.Write(append(frame(helloFrame, []byte{version, returns}, proof, [2 + 16]byte{}), frame(askFrame)...))
	for {
		var head struct {
			Kind uint8
			Size uint16
		}
		must(binary.Read(chat, binary.BigEndian, &head))
		body, err := io.ReadAll(io.LimitReader(chat, int64(head.Size)))
		must(err)
		switch head.Kind {
		case entryFrame:
			entries = append(entries, unframe(body))
		case welcomeFrame:
			return entries, frame(welcomeFrame, body), sealing.Seed(key("seal")).Keys().Identity()
		}
	}
}

// trickSource puts the stand-in in the desk's place, with its keys, and has the source return on a new device for each trick.
func (w *world) trickSource(p *person, truth *Thread) {
	real, welcome, identity := w.tap(p)
	other := history{theirs: lanternpost.FromEditor}
	other.entries, _, _ = w.tap(everyone[1])
	forged := w.forge(lanternpost.FromEditor, identity)
	desk := w.desks[0]
	w.stop(syscall.SIGTERM, desk)
	must(os.RemoveAll(desk.spool()))
	first := w.role("relay:1") // which would refuse a new spool for as long as it remembers the real one
	w.stop(syscall.SIGTERM, first...)
	each(first, w.start)
	desk.operate(30, "wick", "cluster", "create", "intake.toml")
	script := filepath.Join(w.dir, "script")
	cmd := desk.command(context.Background(), "standin", "serve", "intake.toml", script)
	cmd.Stderr = w.log("standin")
	must(cmd.Start())
	p.tricked.Store(true)
	for _, t := range tricks {
		h := history{slices.Clone(real), lanternpost.FromEditor, lanternpost.FromSource, *other.target(), forged}
		t.play(&h)
		var frames []byte
		numbers := map[lanternpost.Kind]uint32{}
		for _, e := range h.entries {
			frames = append(frames, e.frame(numbers[e.Entry.Kind])...)
			numbers[e.Entry.Kind]++
		}
		write(script, string(append(frames, welcome...)))
		p.device++
		e := Event{Kind: "trick", Op: t.name, Arg: onASource, Sums: believed(truth, false), Shown: t.costs}
		if p.open() {
			sleep(1)
			v := p.process.Load().view.Load()
			e.Err = strings.Join(slices.Concat(v.Alarms, v.Warnings), "; ")
			for _, item := range v.Items {
				if !item.Former {
					e.Toks = append(e.Toks, item.Tok+":"+item.Sum)
				}
			}
		}
		note(e)
		p.process.Swap(nil).kill()
	}
}
