package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// Unsound stands in for the SHA of an entry that was not verified, or was out of order. So it differs from what was sent.
const Unsound = "unsound"

// An Opener returns the text of an [Event.Sealed], if that is verified. It must be safe for concurrent use.
type Opener func(sealed []byte) (text []byte, ok bool)

// texts describes what each sealed entry of some parts holds, by the entry's hash.
type texts map[[sha256.Size]byte]*text

type text struct {
	sha   string
	bytes int
}

func sealedIn(line []byte) (encoded []byte, ok bool) {
	_, rest, ok := bytes.Cut(line, []byte(`"sealed":"`))
	encoded, _, _ = bytes.Cut(rest, []byte(`"`))
	return encoded, ok
}

// openAll opens each entry once, on all cores.
func openAll(parts string, open Opener) (texts, error) {
	all := texts{}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	defer group.Wait()
	return all, eachLine(parts, "", func(line []byte) error {
		encoded, ok := sealedIn(line)
		if !ok || all[sha256.Sum256(encoded)] != nil {
			return nil
		}
		found := &text{sha: Unsound}
		all[sha256.Sum256(encoded)] = found
		sealed, err := base64.StdEncoding.AppendDecode(nil, encoded)
		group.Go(func() error {
			if content, ok := open(sealed); ok {
				*found = text{SHA(content), len(content)}
			}
			return nil
		})
		return err
	})
}

// plainly gives each the lines as their writers would have made them, if they could read the entries.
func (all texts) plainly(each func(line []byte) error) func(line []byte) error {
	return func(line []byte) error {
		encoded, ok := sealedIn(line)
		if !ok {
			return each(line)
		}
		var e Event
		if err := json.Unmarshal(line, &e); err != nil {
			return err
		}
		// A document's line has the SHA of its bytes already, and its text is only its name.
		if found := all[sha256.Sum256(encoded)]; e.SHA == "" || found.sha == Unsound {
			e.SHA = found.sha
			e.Bytes = found.bytes
		}
		e.Sealed = nil
		var plain bytes.Buffer
		if err := e.encode(json.NewEncoder(&plain)); err != nil {
			return err
		}
		return each(plain.Bytes())
	}
}
