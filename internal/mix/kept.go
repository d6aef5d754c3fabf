package mix

import (
	"bytes"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"

	"example.org/wick/internal/directory"
	"example.org/wick/sphinx"
)

// maxKept keys are enough for ten restarts within one key lifetime.
const maxKept = 32

// keptKeys are a gateway's mixing keys of every generation, until their epochs are over. So the
// blocks that end at a gateway still work after it has been out of the view, or has restarted.
//
// A restart loses the replay tags, and a reply can then be delivered once more. That is safe only
// at a gateway. It holds nothing, so whoever could replay a reply saw the first time where it went,
// and the source opens each block once. What it forwards meets the next relay's tags.
type keptKeys struct {
	path string // of the file that carries them over a restart; none if empty
	log  *slog.Logger
	keys []directory.MixKey // the newest first; copies, since the agent erases its own
}

// A keptRecord is one key in the file, which always has maxKept of them. A free one is all zeros.
type keptRecord struct {
	Epoch  directory.Epoch
	ID     sphinx.KeyID
	Secret [sphinx.KeySize]byte
}

// loadKept needs no check on the file. A damaged key opens nothing, and update drops an old one.
func loadKept(path string, log *slog.Logger) *keptKeys {
	k := &keptKeys{path: path, log: log}
	text, _ := os.ReadFile(path) // without it, old blocks are lost, and sources make new ones
	defer clear(text)
	var records [maxKept]keptRecord
	defer clear(records[:])
	if binary.Read(bytes.NewReader(text), binary.BigEndian, &records) != nil {
		return k
	}
	for i := range records {
		if r := &records[i]; r.Epoch != 0 {
			k.keys = append(k.keys, directory.MixKey{ID: r.ID, Epoch: r.Epoch, Private: sphinx.ImportKey(&r.Secret)})
		}
	}
	return k
}

// update takes the present generation's live keys, and returns all that are to be accepted.
// With alone set, it lets go of those of earlier generations.
func (k *keptKeys) update(live []directory.MixKey, alone bool) []directory.MixKey {
	var next []directory.MixKey
	var newest directory.Epoch
	for _, key := range live {
		newest = max(newest, key.Epoch)
		next = append(next, k.copyOf(key))
	}
	for _, old := range k.keys {
		taken := slices.IndexFunc(next, func(key directory.MixKey) bool { return key.ID == old.ID })
		timely := old.Epoch <= newest && old.Epoch >= newest-2 // the next epoch, this one, or the last
		switch {
		case taken >= 0 && next[taken].Private == old.Private: // still live
		case taken < 0 && timely && !alone && len(next) < maxKept:
			next = append(next, old)
		default:
			old.Private.Erase()
		}
	}
	k.keys = next
	if err := k.save(); err != nil {
		k.log.Warn("cannot write keep_keys, so a restart will cost sources their reply blocks", "error", err)
	}
	return slices.Clone(next)
}

// copyOf returns the same copy each time, so that a key keeps its replay tags.
func (k *keptKeys) copyOf(key directory.MixKey) directory.MixKey {
	for _, kept := range k.keys {
		if kept.ID == key.ID && kept.Private.Public().Bytes() == key.Private.Public().Bytes() {
			return kept
		}
	}
	var secret [sphinx.KeySize]byte
	defer clear(secret[:])
	key.Private.Export(&secret)
	key.Private = sphinx.ImportKey(&secret)
	return key
}

// save writes over the file in place, so that the keys that have expired go from it.
func (k *keptKeys) save() error {
	if k.path == "" {
		return nil
	}
	var records [maxKept]keptRecord
	defer clear(records[:])
	for i, key := range k.keys {
		records[i].Epoch = key.Epoch
		records[i].ID = key.ID
		key.Private.Export(&records[i].Secret)
	}
	text, _ := binary.Append(nil, binary.BigEndian, &records) // its size is fixed, so this cannot fail
	defer clear(text)
	f, err := os.OpenFile(k.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	return errors.Join(err, f.Close())
}

// erase clears the keys from memory. The file stays, for the next start.
func (k *keptKeys) erase() {
	for _, key := range k.keys {
		key.Private.Erase()
	}
}
