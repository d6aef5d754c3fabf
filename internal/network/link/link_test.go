package link

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// serve starts a node that admits whom admit does, and returns its address, its
// key and the links that it accepts.
func serve(t testing.TB, admit func(Key) bool) (string, Key, <-chan *Conn) {
	e := Endpoint{Identity: NewIdentity()}
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	conns := make(chan *Conn, 1)
	var wg sync.WaitGroup
	t.Cleanup(wg.Wait)
	t.Cleanup(func() { ln.Close() })
	wg.Go(func() {
		for raw, err := ln.Accept(); err == nil; raw, err = ln.Accept() {
			wg.Go(func() {
				if c, err := e.Accept(t.Context(), raw, raw, admit); err == nil {
					conns <- c
				}
			})
		}
	})
	return ln.Addr().String(), e.Identity.Key(), conns
}

func anyone(Key) bool { return true }

func pair(t testing.TB) (near, far *Conn) {
	address, key, conns := serve(t, anyone)
	near, err := Endpoint{}.Dial(t.Context(), address, key)
	if err != nil {
		t.Fatal(err)
	}
	far = <-conns
	t.Cleanup(func() { near.Close(); far.Close() })
	return near, far
}

func TestIdentitiesArePinned(t *testing.T) {
	friend := NewIdentity()
	address, key, conns := serve(t, func(k Key) bool { return k == friend.Key() })

	if _, err := (Endpoint{Identity: friend}).Dial(t.Context(), address, NewIdentity().Key()); err == nil {
		t.Error("dialled a node with another identity than the one asked for")
	}
	// The impostor shows the friend's certificate without having its key.
	impostor := NewIdentity()
	impostor.cert.Certificate = friend.cert.Certificate
	for name, id := range map[string]*Identity{"stranger": NewIdentity(), "source": nil, "impostor": impostor} {
		// In TLS 1.3 a client learns of its refusal only when it reads.
		if c, err := (Endpoint{Identity: id}).Dial(t.Context(), address, key); err == nil {
			if _, _, err := c.Receive(); err == nil {
				t.Errorf("the %s was admitted", name)
			}
			c.Close()
		}
	}
	c, err := Endpoint{Identity: friend}.Dial(t.Context(), address, key)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	far := <-conns
	defer far.Close()
	if far.Peer() != friend.Key() || c.Peer() != key {
		t.Error("the ends do not know each other")
	}
}

func TestFrames(t *testing.T) {
	near, far := pair(t)
	far.SetReadDeadline(time.Now())
	if _, _, err := far.Receive(); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("got %v, want a timeout", err)
	}
	far.SetReadDeadline(time.Time{})
	for i, size := range []int{0, 1, 4096, 16384, 16385, 1 << 20} {
		body := bytes.Repeat([]byte{byte(i)}, size)
		if err := near.Send(Kind(i), body[:size/2], body[size/2:]); err != nil {
			t.Fatal(err)
		}
		kind, got, err := far.Receive()
		if err != nil || kind != Kind(i) || !bytes.Equal(got, body) {
			t.Fatalf("a frame of %d bytes came as kind %d, %d bytes, %v", size, kind, len(got), err)
		}
	}
	far.SetLimits(Limits{Frame: 10})
	near.Send(0, make([]byte, 11))
	if _, _, err := far.Receive(); !errors.Is(err, ErrOversized) {
		t.Errorf("got %v, want ErrOversized", err)
	}
}

// byHand opens a stranger's link, on which say sends handshake records that crypto/tls never would:
// RFC 8446, sections 5.2 and 7.3.
func byHand(t *testing.T) (say func(record []byte), far *Conn) {
	address, _, conns := serve(t, anyone)
	var secrets bytes.Buffer
	near, err := tls.Dial("tcp", address, &tls.Config{InsecureSkipVerify: true, KeyLogWriter: &secrets})
	if err != nil {
		t.Fatal(err)
	}
	far = <-conns
	t.Cleanup(func() { near.Close(); far.Close() })
	if near.ConnectionState().CipherSuite != tls.TLS_AES_128_GCM_SHA256 {
		t.Skip("the test speaks only AES")
	}
	far.SetReadDeadline(time.Now().Add(10 * time.Second))

	secret, _ := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(secrets.String())[1])
	key, _ := hkdf.Expand(sha256.New, secret, "\x00\x10\x09tls13 key\x00", 16)
	iv, _ := hkdf.Expand(sha256.New, secret, "\x00\x0c\x08tls13 iv\x00", 12)
	block, _ := aes.NewCipher(key)
	aead, _ := cipher.NewGCM(block)
	var sent byte
	return func(record []byte) {
		nonce := bytes.Clone(iv)
		nonce[len(nonce)-1] ^= sent
		sent++
		size := len(record) + 1 + aead.Overhead()
		header := []byte{23, 3, 3, byte(size >> 8), byte(size)}
		near.NetConn().Write(aead.Seal(bytes.Clone(header), nonce, append(record, 22), header))
	}, far
}

// Each request for a key update (section 4.6.3) has TLS queue an answer, which the peer need never read.
func TestAskingForAKeyUpdateEndsTheLink(t *testing.T) {
	say, far := byHand(t)
	say([]byte{24, 0, 0, 1, 1})
	if _, _, err := far.Receive(); !errors.Is(err, net.ErrClosed) || far.socket.backlog() > 0 {
		t.Errorf("got %v, with a backlog of %d bytes", err, far.socket.backlog())
	}
}

// TLS would keep 256 KiB of it, for as long as the last byte does not come.
func TestAStrangerCannotLeaveALongHandshakeMessageUnfinished(t *testing.T) {
	say, far := byHand(t)
	go func() {
		say([]byte{11, 4, 0, 0})
		for range 4 {
			say(make([]byte, 8<<10))
		}
	}()
	if _, _, err := far.Receive(); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the link was left open")
	}
}

// measured is a socket that notes the largest write.
type measured struct {
	net.Conn
	largest atomic.Int64
}

func (p *measured) Write(b []byte) (int, error) {
	p.largest.Store(max(p.largest.Load(), int64(len(b))))
	return p.Conn.Write(b)
}

func TestATricklingLinkSendsWholeFramesInSmallPieces(t *testing.T) {
	near, far := pair(t)
	socket := &measured{Conn: near.socket.Conn}
	near.socket.Conn = socket
	near.SetLimits(Limits{Backlog: 1 << 20, Trickle: true})
	near.socket.whole.SetBurst(0) // as after a long run
	for kind := range Kind(3) {
		near.Send(kind, make([]byte, 4096))
	}
	for want := range Kind(3) {
		if kind, body, err := far.Receive(); kind != want || len(body) != 4096 {
			t.Fatalf("got %d bytes of kind %d, %v", len(body), kind, err)
		}
	}
	if socket.largest.Load() > 3*tricklePiece { // if all three waited together
		t.Errorf("the largest write had %d bytes", socket.largest.Load())
	}
}

func TestAStrangerCannotKeepALargeBuffer(t *testing.T) {
	for range 100 {
		backlog := make([]byte, 1<<20)
		release(&backlog)
		r := reader{limit: 100}
		r.next(bytes.NewReader([]byte{1, 0, 0, 2, 'h'}))
		if max(cap(*r.body), cap(*borrow(Key{}, 100))) > smallBuffer {
			t.Fatal("a stranger was lent a neighbour's buffer")
		}
	}
}

func TestFramesThatASourceSendsAtOnceDoNotMix(t *testing.T) {
	const senders = 4
	const each = 100
	near, far := pair(t)
	for kind := range Kind(senders) {
		go func() {
			for range each {
				near.Send(kind, bytes.Repeat([]byte{byte(kind)}, 4096))
			}
		}()
	}
	far.SetReadDeadline(time.Now().Add(time.Minute))
	for range senders * each {
		if kind, body, err := far.Receive(); err != nil || bytes.Count(body, []byte{byte(kind)}) != 4096 {
			t.Fatalf("a frame of kind %d has other bytes, or is cut short: %v", kind, err)
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{1, 0, 0, 2, 'h', 'i', 2, 0, 0, 0})
	f.Add([]byte{1, 255, 255, 255})
	f.Fuzz(func(t *testing.T, stream []byte) {
		r := reader{limit: 100}
		for source := bytes.NewReader(stream); ; {
			before := source.Len()
			_, body, err := r.next(source)
			if err != nil {
				return
			}
			if len(body) > r.limit || before-source.Len() != headerSize+len(body) {
				t.Fatalf("read %d bytes for a body of %d", before-source.Len(), len(body))
			}
		}
	})
}

func FuzzKey(f *testing.F) {
	f.Add([]byte(NewIdentity().Key().String()))
	f.Fuzz(func(t *testing.T, text []byte) {
		var k Key
		if k.UnmarshalText(text) == nil && !bytes.EqualFold([]byte(k.String()), text) {
			t.Errorf("%q became %v", text, k)
		}
	})
}

func TestALongHandshakeIsRefused(t *testing.T) {
	address, key, conns := serve(t, anyone)
	id := NewIdentity()
	id.cert = tls.Certificate{Certificate: slices.Repeat(id.cert.Certificate, 100), PrivateKey: id.private}
	c, err := Endpoint{Identity: id}.Dial(t.Context(), address, key)
	if err != nil {
		return
	}
	defer c.Close()
	refused := make(chan struct{})
	go func() {
		c.Receive()
		close(refused)
	}()
	select {
	case far := <-conns:
		far.Close()
		t.Error("a chain of a hundred certificates was read")
	case <-refused:
	}
}

// A gateway has 16,000 links, so each KiB that one keeps is 16 MiB, and half as much again in garbage.
func TestASourcesLinkKeepsLittleMemoryAfterABurst(t *testing.T) {
	const links = 100
	const most = 25 << 10 // for both ends together
	heap := func() int {
		runtime.GC()
		runtime.GC() // which empties the pools
		var stats runtime.MemStats
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	burst := func(from, to *Conn, sizes ...int) {
		for _, size := range sizes {
			from.Queue(1, make([]byte, size))
		}
		from.Flush()
		for _, size := range sizes {
			if _, body, err := to.Receive(); err != nil || len(body) != size {
				t.Fatalf("got %d bytes of %d: %v", len(body), size, err)
			}
		}
		to.SetReadDeadline(time.Now())
		to.Receive() // as a link that is idle does
	}
	address, key, conns := serve(t, anyone)
	before := heap()
	for range links {
		source, err := Endpoint{}.Dial(t.Context(), address, key)
		if err != nil {
			t.Fatal(err)
		}
		gateway := <-conns
		t.Cleanup(func() { source.Close(); gateway.Close() })
		burst(gateway, source, 22_000, 3_900, 3_900, 3_900, 0)
		burst(source, gateway, 0, 4_100, 4_100, 4_100, 4_100, 0)
	}
	each := (heap() - before) / links
	t.Logf("a link keeps %d bytes", each)
	if each > most {
		t.Errorf("that is more than %d", most)
	}
}
