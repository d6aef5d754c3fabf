package main

// A seizure looks for the marker in all that the desks have, with every key that they have.

import (
	"bytes"
	"compress/flate"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/crypto/chacha20poly1305"
	"google.golang.org/protobuf/encoding/protowire"

	"example.org/wick/internal/service/keyfile"
)

// planted are the kinds of thing that have the marker, each as it would be found.
var planted = map[string]*regexp.Regexp{
	"message": regexp.MustCompile(`m\d{3}q\d{5} ` + marker),
	"reply":   regexp.MustCompile(`r\d{3}q\d{5} ` + marker),
	"note":    regexp.MustCompile(`n\d{3}q\d{5} ` + marker),
	"name":    regexp.MustCompile(`-` + marker + `\.bin`),
	"search":  regexp.MustCompile(`absent` + marker),
	"marker":  regexp.MustCompile(marker),
}

type seizure struct {
	found  map[string]bool   // a place, and what it had
	keys   map[[32]byte]bool // all that may be one
	opened map[string]int    // how much was read, by place
}

// archiveKeys has those that an earlier seizure found, and that still open something.
var archiveKeys = map[[32]byte]bool{}

// seize returns what was found. The op says whether anything ought to be.
func (w *world) seize(op string) Event {
	z := &seizure{found: map[string]bool{}, keys: archiveKeys, opened: map[string]int{}}
	e := Event{Kind: "seizure", Op: op, T0: now()}
	for _, n := range w.desks {
		z.searchMemory(n)
		z.searchSpool(n)
	}
	for _, n := range w.nodes {
		text, _ := os.ReadFile(filepath.Join(w.dir, "logs", n.name))
		z.look("logs", text)
	}
	backup := filepath.Join(w.dir, "seized-backup")
	defer os.RemoveAll(backup)
	out, err := w.desks[0].operate(90, "lanternpost-desk", "backup", "desk.toml", backup)
	if err == nil {
		out, err = w.desks[0].operate(90, "standin", "read", "intake.toml", filepath.Join(backup, "spool.backup"))
	}
	if err != nil {
		e.Err = out
	}
	for line := range strings.Lines(out) {
		var record struct {
			Key   string
			Value []byte
		}
		json.Unmarshal([]byte(line), &record)
		z.look("backup", record.Value)
		z.gatherKeys(record.Key, record.Value)
	}
	z.searchArchive("archive", w.bucket.dir)
	z.searchArchive("backup", filepath.Join(backup, "archive"))
	e.Toks = slices.Sorted(maps.Keys(z.found))
	e.List = &List{Counts: z.opened}
	return e
}

func (z *seizure) look(place string, text []byte) {
	z.opened[place]++
	for at := bytes.Index(text, []byte(marker)); at >= 0; at = bytes.Index(text, []byte(marker)) {
		near := text[max(at-16, 0):min(at+len(marker)+4, len(text))]
		for what, pattern := range planted {
			if pattern.Match(near) {
				z.found[place+" "+what] = true
			}
		}
		text = text[at+len(marker):]
	}
}

func (z *seizure) searchMemory(n *node) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.task == nil {
		return
	}
	regions, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", n.task.pid))
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", n.task.pid))
	if err != nil {
		return
	}
	defer memory.Close()
	const piece = 1 << 20
	b := make([]byte, piece+64)
	for row := range strings.Lines(string(regions)) {
		var from, to int64
		var mode string
		fmt.Sscanf(row, "%x-%x %s", &from, &to, &mode)
		for ; mode == "rw-p" && from < to; from += piece {
			size, _ := memory.ReadAt(b[:min(int64(len(b)), to-from)], from) // it may be unmapped meanwhile
			z.look("heap", b[:size])
		}
	}
}

// searchSpool opens whatever looks like a key and a value, anywhere in any file: so old values, free pages and the log too.
func (z *seizure) searchSpool(n *node) {
	keys, err := keyfile.Load(filepath.Join(n.etc, "service.key"))
	must(err)
	purpose := keyfile.StorePurpose(uint8(n.cell))
	var ring []cipher.AEAD
	for _, secret := range append(keys.Revoked(purpose), keys.Derive(purpose)) {
		key, _ := hkdf.Key(sha256.New, secret[:], nil, "wick store values", 32)
		aead, _ := chacha20poly1305.NewX(key)
		ring = append(ring, aead)
	}
	for _, file := range filesIn(n.spool()) {
		text, _ := os.ReadFile(filepath.Join(n.spool(), file)) // they come and go
		z.look("spool's files", text)
		if filepath.Base(file) == "sketches" && len(bytes.Trim(text, "\x00")) > 0 {
			z.found["spool sketches"] = true
		}
		for _, rest, more := bytes.Cut(text, []byte{0x0a}); more; _, rest, more = bytes.Cut(rest, []byte{0x0a}) {
			key, value := carve(rest)
			for i := 0; i < len(ring) && len(value) > chacha20poly1305.NonceSizeX; i++ {
				plain, err := ring[i].Open(nil, value[:chacha20poly1305.NonceSizeX], value[chacha20poly1305.NonceSizeX:], key)
				if err == nil {
					z.look("spool", plain)
				}
			}
		}
	}
}

// carve reads one of etcd's puts or records, from after its first tag.
func carve(b []byte) (key, value []byte) {
	key, size := protowire.ConsumeBytes(b)
	if len(key) == 0 || len(key) > 300 || key[0] != 'd' {
		return nil, nil
	}
	for size > 0 {
		b = b[size:]
		_, kind, tag := protowire.ConsumeTag(b)
		if tag > 0 && kind == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(b[tag:])
		}
		if tag < 0 || kind != protowire.VarintType {
			break
		}
		_, _, size = protowire.ConsumeField(b)
	}
	return key, value
}

var (
	hexKey = regexp.MustCompile(`[0-9a-f]{64}`)
	// bulky are the records of pages, parts and entries' IDs, which name nothing in the archive.
	bulky = regexp.MustCompile(`^(log|part|id)/`)
)

// gatherKeys takes any 32 bytes of a record for a key.
func (z *seizure) gatherKeys(name string, plain []byte) {
	if bulky.MatchString(name) {
		return
	}
	for _, text := range hexKey.FindAll(plain, -1) {
		key, _ := hex.AppendDecode(nil, text)
		z.keys[[32]byte(key)] = true
	}
	for ; len(plain) >= 32; plain = plain[1:] {
		if looksRandom(plain[:32]) {
			z.keys[[32]byte(plain)] = true
		}
	}
}

// looksRandom is false for fewer than one key in a million.
func looksRandom(key []byte) bool {
	high := 0
	for _, b := range key {
		high += int(b >> 7)
	}
	return high > 2 && bytes.Count(key, []byte{0}) < 5
}

// searchArchive tries every key on the smallest part of each object, and those that have opened anything on every part.
func (z *seizure) searchArchive(place, dir string) {
	parts := map[string][]byte{}
	for _, file := range filesIn(dir) {
		parts[file], _ = os.ReadFile(filepath.Join(dir, file))
		z.look(place+"'s files", parts[file])
	}
	smallest := map[string]archived{}
	for file, sealed := range parts {
		least, has := smallest[filepath.Dir(file)]
		if len(sealed) < 48<<10 && (!has || len(sealed) < len(least.sealed)) {
			smallest[filepath.Dir(file)] = archivedAs(file, sealed)
		}
	}
	tests := slices.Collect(maps.Values(smallest))
	scratch := make([]byte, 0, 48<<10)
	for key := range z.keys {
		block, _ := aes.NewCipher(key[:])
		aead, _ := cipher.NewGCMWithRandomNonce(block)
		if !slices.ContainsFunc(tests, func(a archived) bool { return a.open(aead, scratch) != nil }) {
			delete(z.keys, key)
			continue
		}
		for file, sealed := range parts {
			if plain := archivedAs(file, sealed).open(aead, scratch); plain != nil {
				unpacked, _ := io.ReadAll(flate.NewReader(bytes.NewReader(plain))) // as the audit log's bundles are
				z.look(place, append(plain, unpacked...))
				delete(parts, file)
			}
		}
	}
}

type archived struct{ number, sealed []byte }

func archivedAs(file string, sealed []byte) archived {
	number, _ := strconv.ParseUint(filepath.Base(file), 10, 64)
	return archived{binary.BigEndian.AppendUint64(nil, number), sealed[:max(len(sealed)-crc32.Size, 0)]}
}

func (a archived) open(aead cipher.AEAD, scratch []byte) []byte {
	plain, _ := aead.Open(scratch, nil, a.sealed, a.number)
	return plain
}
