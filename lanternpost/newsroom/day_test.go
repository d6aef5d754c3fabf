package newsroom

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"
	"github.com/pelletier/go-toml/v2"
	"github.com/pquerna/otp/totp"

	"example.org/wick"
	"example.org/wick/intake"
	"example.org/wick/internal/command/spoolconfig"
	"example.org/wick/internal/protocol/session"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/internal/rigs/must"
	"example.org/wick/internal/rigs/testnet"
	"example.org/wick/internal/rigs/testservice"
	"example.org/wick/internal/service/store/replica"
	"example.org/wick/internal/service/store/vault"
	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/internal/format"
)

var dayConversations = flag.Int("conversations", 900_000, "how many BenchmarkADay loads")

const (
	meanMessages = 41
	dayNeedle    = "reservoir" // only the oldest conversation has it
)

// BenchmarkADay loads a lone node's spool with the ended conversations of a day on a full line, and measures the
// real lanternpost-desk on it, on its default settings. It needs Linux, twenty minutes and 5 GB of disk:
//
//	go test ./lanternpost/newsroom -run '^$' -bench ADay -v -timeout 1h
//
// The bucket is in this process, and makes each segment up again when it is asked for.
func BenchmarkADay(b *testing.B) {
	service := testservice.New(b, testnet.Options{Relays: 3}, intake.Config{})
	d := &dayDesk{B: b, dir: b.TempDir()}
	d.setUp(service.Configs[0], dayBucket(b, loadDay(b, service.Configs[0])))
	d.start()
	d.signIn()
	secret := lanternpost.Secret{1}
	source := must.Get(lanternpost.Open(b.Context(), service.Address, lanternpost.Config{
		Secret: secret, Wick: wick.Config{Network: service.Network, Proxy: wick.NoProxy, Dir: b.TempDir()},
	}))(b)
	defer source.Close()
	must.Get(source.Send(b.Context(), "", []byte("a live tip")))(b)
	d.await("a source has been heard", func() bool { return source.WaitSent(b.Context()) == nil })
	d.await("the inbox is whole", func() bool { return !d.list("").Incomplete })
	d.logMemory()
	d.await("every conversation is sketched", func() bool {
		file, err := os.Stat(filepath.Join(service.Configs[0].Dir, "sketches"))
		return err == nil && file.Size() >= int64(*dayConversations)*2048
	})
	d.logMemory()

	for round := range 3 {
		must.Succeed(b, d.process.Stop())
		d.start()
		d.await("a reply is taken", func() bool {
			status, _ := d.ask("POST", "/api/conversations/"+secret.ID().String()+"/messages", map[string]string{"id": fmt.Sprint(round), "text": "thanks"})
			return status == http.StatusOK
		})
		d.await("the inbox is whole", func() bool { return !d.list("").Incomplete })
		time.Sleep(10 * time.Second) // for the sketches to be read
		middle := fmt.Sprintf("%d.%s", time.Now().Add(-12*time.Hour).UnixNano(), lanternpost.ID{})
		for _, address := range []string{"/", "/?after=" + middle, "/?view=unread", "/?view=spam"} {
			d.timePage(address)
		}
		for _, word := range []string{dayWord(3), dayWord(40_000) + " " + dayWord(30_000), dayNeedle} {
			d.timeSearch(word)
		}
		d.logMemory()
	}
}

// dayWord spells a rank in syllables, so that the commonest words are the shortest.
func dayWord(rank int) string {
	var word []byte
	for ; rank > 0; rank /= 70 {
		word = append(word, "bcdfghklmnprtv"[rank%70/5], "aiouy"[rank%5])
	}
	return string(word)
}

// dayPage is a conversation's one segment. Their lengths are uneven, and their words recur by Zipf's law.
func dayPage(i int) (p page) {
	random := rand.New(rand.NewPCG(uint64(i), 1))
	for position := range dayLength(i) {
		var text []byte
		if i == 0 && position == 0 {
			text = []byte(dayNeedle)
		}
		for size := 135 * math.Exp(random.NormFloat64()); len(text) < int(size)+1; {
			text = append(append(text, ' '), dayWord(int(math.Pow(50_000, random.Float64())))...)
		}
		p.Runs = append(p.Runs, run{Kind: lanternpost.Kind(position % 2), Seq: position / 2, Texts: [][]byte{text}})
	}
	return p
}

func dayLength(i int) int {
	return 1 + int(rand.New(rand.NewPCG(uint64(i), 2)).ExpFloat64()*(meanMessages-0.5))
}

func dayKey(i int) Key { return sha256.Sum256(fmt.Append(nil, i)) }

// loadDay returns the conversation that has each name in the archive.
func loadDay(b *testing.B, cfg intake.Config) map[string]int {
	spool := must.Get(replica.Open(b.Context(), must.Get(spoolconfig.Of(cfg))(b)))(b)
	defer spool.Close()
	names := map[string]int{}
	var ops []replica.Op
	put := func(key string, value []byte) { ops = append(ops, spool.Seal(replica.Change{Key: key, Value: value})) }
	flush := func() {
		must.Succeed(b, spool.Write(b.Context(), ops...))
		ops = nil
	}
	salt := []byte("salt")
	put("e/"+saltKey, salt)
	lines := map[string][]byte{}
	last := map[string]vault.Vault{} // of each shard. The IDs rise, so a session always belongs in that.
	began := time.Now()
	messages := 0
	for i := range *dayConversations {
		active := began.Add(-day + day/time.Duration(*dayConversations)*time.Duration(i))
		h := head{Stage: live, Key: dayKey(i), Sharp: DayOf(active), Stamped: DayOf(active), Segments: []segment{{End: dayLength(i)}}}
		ids := sha256.Sum256(h.Key[:])
		id := wick.SessionID(ids[16:])
		binary.BigEndian.PutUint32(id[:], uint32(i))
		id[len(id)-1] = 0 // or a few would name another cell
		h.Summary = Summary{ID: lanternpost.ID(ids[:16]), Opened: active.Add(-time.Hour), Active: active, Entries: dayLength(i), Over: true}
		h.Count = [4]int{(h.Entries + 1) / 2, h.Entries / 2}
		h.Arrived = h.Count[lanternpost.FromSource]
		h.Out.Saved = h.Count[lanternpost.FromEditor]
		h.Preview = bytes.Repeat([]byte("x"), previewSize)
		h.Read = map[string]int{"ada": h.Arrived * min(i%10_000, 1), fmt.Sprint("editor", i%20): h.Arrived} // the unread are far apart
		h.Labels = []string{fmt.Sprint("label", i%50)}[:i%7/6]
		older := h.Out.Saved / maxRecent * maxRecent
		h.Recent = make([]byte, (h.Out.Saved-older)*markSize)
		s := vault.Session{ID: id, Tomb: []byte{byte(session.Closed)}, Records: []vault.Record{{Key: "head/", Value: encode(h.fields)}}}
		if older > 0 {
			s.Records = append(s.Records, vault.Record{Key: marksKey(0), Value: make([]byte, older*markSize)})
		}
		v := last[vault.Last(id).Key]
		v.Key = vault.Last(id).Key
		v.Add(s)
		for _, c := range v.Changes() {
			if c.Key == v.Key {
				last[c.Key] = must.Get(vault.Parse(replica.Entry{Key: c.Key, Value: c.Value}))(b)
			} else {
				put(c.Key, c.Value)
			}
		}
		lines[lineKey(salt, h.ID)] = slices.Concat(lines[lineKey(salt, h.ID)], h.ID[:], id[:])
		if i%500 == 499 {
			flush()
		}
		names[h.Key.Name()] = i
		messages += h.Entries
	}
	for _, v := range last {
		put(v.Key, v.Changes()[0].Value)
	}
	for key, places := range lines {
		put("e/"+key, places)
		if len(ops) >= 500 {
			flush()
		}
	}
	flush()
	b.Logf("loaded %d messages in %d conversations", messages, len(names))
	return names
}

var segmentsServed atomic.Int64

func dayBucket(b *testing.B, names map[string]int) string {
	store := s3mem.New()
	must.Succeed(b, store.CreateBucket("tips"))
	rest := gofakes3.New(store).Server()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		i, loaded := names[path.Base(path.Dir(r.URL.Path))]
		if !loaded {
			rest.ServeHTTP(w, r)
			return
		}
		segmentsServed.Add(1)
		key := format.DocumentKey(dayKey(i))
		p := dayPage(i)
		http.ServeContent(w, r, "", time.Now(), bytes.NewReader(key.Seal(0, encode(p.fields))))
	}))
	b.Cleanup(server.Close)
	return server.URL + "/tips"
}

// A dayDesk is the program, and its one editor.
type dayDesk struct {
	*testing.B
	dir, address, token string
	process             *child.Process
	started             time.Time
}

func (d *dayDesk) setUp(cfg intake.Config, bucket string) {
	free := must.Get(net.Listen("tcp", "127.0.0.1:0"))(d)
	d.address = free.Addr().String()
	free.Close()
	for name, text := range map[string][]byte{
		"intake.toml": must.Get(toml.Marshal(cfg))(d),
		"keys":        []byte("access\nsecret\n"),
		"desk.toml":   fmt.Appendf(nil, "intake = 'intake.toml'\nlisten = %q\n[bucket]\nurl = %q\nregion = 'here'\ncredentials = 'keys'\n", d.address, bucket),
	} {
		must.Succeed(d, os.WriteFile(filepath.Join(d.dir, name), text, 0o600))
	}
	must.Succeed(d, child.Build("../..", d.dir, nil, "./cmd/lanternpost-desk"))
	d.process = &child.Process{Path: filepath.Join(d.dir, "lanternpost-desk"), Args: []string{"run", "desk.toml"}, Dir: d.dir, Output: os.Stderr, Grace: time.Minute}
	d.Cleanup(func() { d.process.Kill() })
}

func (d *dayDesk) start() {
	d.started = time.Now()
	must.Succeed(d, d.process.Start())
	d.await("it is ready", func() bool {
		status, _ := d.ask("GET", "/readyz", nil)
		return status == http.StatusOK
	})
}

func (d *dayDesk) await(what string, done func() bool) {
	for !done() {
		if d.process.Pid() == 0 {
			d.Fatal("the desk has stopped")
		}
		time.Sleep(50 * time.Millisecond)
	}
	d.Logf("%.1f s after the start, %s", time.Since(d.started).Seconds(), what)
}

func (d *dayDesk) signIn() {
	const (
		secret     = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"
		passphrase = "four unrelated words here"
	)
	said := must.Get(child.Run(d.Context(), d.process.Path, "invite", filepath.Join(d.dir, "desk.toml"), "ada"))(d)
	form := url.Values{"secret": {secret}, "passphrase": {passphrase}, "code": {must.Get(totp.GenerateCode(secret, time.Now()))(d)}}
	must.Get(http.PostForm(regexp.MustCompile(`http\S+`).FindString(said), form))(d).Body.Close()
	code := must.Get(totp.GenerateCode(secret, time.Now().Add(30*time.Second)))(d)
	_, answer := d.ask("POST", "/api/login", map[string]string{"name": "ada", "passphrase": passphrase, "code": code})
	var login struct{ Token string }
	must.Succeed(d, json.Unmarshal(answer, &login))
	d.token = login.Token
}

func (d *dayDesk) ask(method, route string, body any) (status int, answer []byte) {
	request := must.Get(http.NewRequest(method, "http://"+d.address+route, bytes.NewReader(must.Get(json.Marshal(body))(d))))(d)
	request.Header.Set("Authorization", "Bearer "+d.token)
	request.AddCookie(&http.Cookie{Name: "lanternpost-desk", Value: d.token})
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	return response.StatusCode, must.Get(io.ReadAll(response.Body))(d)
}

type dayListing struct {
	Conversations []struct{}
	Next          string
	Incomplete    bool
}

func (d *dayDesk) list(query string) (l dayListing) {
	status, answer := d.ask("GET", "/api/conversations?"+query, nil)
	if status != http.StatusOK {
		d.Fatalf("%s: %d %s", query, status, answer)
	}
	must.Succeed(d, json.Unmarshal(answer, &l))
	return l
}

func (d *dayDesk) timePage(address string) {
	var took []time.Duration
	for range 21 {
		began := time.Now()
		if _, page := d.ask("GET", address, nil); !bytes.Contains(page, []byte(`id="rows"`)) {
			d.Fatalf("%s: %s", address, page)
		}
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	slices.Sort(took)
	d.Logf("the page %.13s takes %v, and at most %v", address, took[len(took)/2], took[len(took)-1])
}

// timeSearch follows a search until it has found something.
func (d *dayDesk) timeSearch(words string) {
	var took []time.Duration
	read := segmentsServed.Load()
	var l dayListing
	for len(took) == 0 || len(l.Conversations) == 0 && l.Next != "" {
		began := time.Now()
		l = d.list("q=" + url.QueryEscape(words) + "&after=" + l.Next)
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	d.Logf("%q finds %d in pages of %v, and reads %d segments", words, len(l.Conversations), took, segmentsServed.Load()-read)
}

func (d *dayDesk) logMemory() {
	var sizes []string
	status := must.Get(os.ReadFile(fmt.Sprintf("/proc/%d/status", d.process.Pid())))(d)
	for _, found := range regexp.MustCompile(`(VmHWM|RssAnon|RssFile):\s*(\d+)`).FindAllStringSubmatch(string(status), -1) {
		sizes = append(sizes, fmt.Sprintf("%s %d MiB", found[1], must.Get(strconv.Atoi(found[2]))(d)>>10))
	}
	d.Log(strings.Join(sizes, ", "))
}
