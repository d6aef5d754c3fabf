package source

// This file holds back what a source cannot have meant to send, whichever face it was typed in.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"example.org/wick/lanternpost"
	"example.org/wick/lanternpost/invisible"
	"example.org/wick/lanternpost/metadata"
	"example.org/wick/lanternpost/words"
)

// Test for these with [errors.Is].
var (
	ErrRevealing error = words.New("That was not sent, because it has words of your codename in it. Whoever has those could read the conversation and write as you. The newsroom never needs them.")
	ErrNotUTF8   error = words.New("That was not sent, because it is not UTF-8 text, and would arrive garbled. Save it as UTF-8, or set your terminal to that.")
	ErrMarked    error = Marked
)

// Marked is the warning for a message with invisible marks.
var Marked = words.New("This message has invisible characters in it, and has not been sent. They can mark whose copy a text is. Taking them out does not remove a mark that is in its wording.")

// Send puts a message on its way. One id sends one message, however often it is given.
// A message with invisible marks gives [ErrMarked], so that the source can be asked.
func (c *Client) Send(ctx context.Context, id, text string) error {
	if err := c.checkMessage(text); err != nil {
		return err
	}
	if invisible.Count(text) > 0 {
		return ErrMarked
	}
	return c.send(ctx, id, text)
}

// SendMarked is Send for a source who has been told of the marks, and wants them kept.
func (c *Client) SendMarked(ctx context.Context, id, text string) error {
	if err := c.checkMessage(text); err != nil {
		return err
	}
	return c.send(ctx, id, text)
}

func (c *Client) checkMessage(text string) error {
	if err := lanternpost.CheckText([]byte(text)); err != nil {
		return err
	}
	return c.checkOutgoing(text)
}

// note keeps the codename with which a conversation is about to be opened, and returns it. Call it with the turn held.
func (c *Client) note(codename lanternpost.Codename) lanternpost.Codename {
	if !c.Unlocked() {
		c.codename.Store(&codename)
	}
	return codename
}

// checkOutgoing is for messages, and the names of documents.
func (c *Client) checkOutgoing(text string) error {
	codename := c.codename.Load()
	switch {
	case !utf8.ValidString(text):
		return ErrNotUTF8
	case codename != nil && codename.RevealedBy(text):
		return ErrRevealing
	}
	return nil
}

// checkDocument also holds back the file in which a source has noted its codename.
func (c *Client) checkDocument(ctx context.Context, d *Document, name string) error {
	if neutralPath.MatchString(strings.TrimSuffix(name, extension(name))) {
		name = ""
	}
	if d.packed != nil {
		return cmp.Or(c.checkOutgoing(name), c.checkBundle(ctx, d))
	}
	const searched = 64 << 10
	start := make([]byte, min(d.Size, searched))
	n, _ := d.content.ReadAt(start, 0) // sending it meets any failure again
	return cmp.Or(c.checkOutgoing(name), c.checkOutgoing(strings.ToValidUTF8(string(start[:n]), "")), c.checkPassages(ctx, d))
}

// checkPassages looks for the codename in all of a document's text.
func (c *Client) checkPassages(ctx context.Context, d *Document) (err error) {
	codename := c.codename.Load()
	if codename == nil {
		return nil
	}
	metadata.Passages(stoppable{d.content, ctx}, d.Size, func(passage string) {
		if err == nil && codename.RevealedWithin(strings.ToValidUTF8(passage, "")) {
			err = ErrRevealing
		}
	})
	return cmp.Or(err, ctx.Err())
}

// neutralPath matches the names that this program gives, whose words a codename may have by chance.
var neutralPath = regexp.MustCompile(`^(folder-\d+/)*document-\d+$`)

// TagSalt may be replaced before any client is used, by a host that outlasts this program and keeps drafts by their tags.
var TagSalt = rand.Text()

// Tag tells the open conversation from any other, for as long as this program runs. It is empty if none is open.
func (c *Client) Tag() string {
	codename := c.codename.Load()
	if codename == nil || !c.Unlocked() {
		return ""
	}
	sum := sha256.Sum256([]byte(TagSalt + string(*codename)))
	return fmt.Sprintf("%x", sum[:12])
}

// extensions are the endings of a file's name that say only what kind of file it is. Anything else after a dot may be a person's name.
var extensions = slices.Concat(
	[]string{"pdf", "txt", "md", "rtf", "doc", "docx", "docm", "odt", "pages", "epub", "tex", "xps", "one", "vsdx", "dwg", "dxf"},
	[]string{"xls", "xlsx", "xlsm", "xlsb", "ods", "numbers", "csv", "tsv", "ppt", "pptx", "odp", "key"},
	[]string{"html", "htm", "mht", "mhtml", "xml", "json", "jsonl", "yaml", "log", "sql", "db", "sqlite", "mdb", "accdb", "parquet", "pcap", "kml", "kmz", "gpx"},
	[]string{"eml", "msg", "mbox", "pst", "ost", "ics", "vcf", "gpg", "pgp", "asc", "age", "p7m"},
	[]string{"jpg", "jpeg", "png", "gif", "webp", "heic", "heif", "avif", "tif", "tiff", "bmp", "svg", "psd", "dng", "cr2", "cr3", "nef", "arw"},
	[]string{"mp3", "m4a", "aac", "wav", "flac", "ogg", "opus", "amr", "wma", "mp4", "m4v", "mov", "avi", "mkv", "webm", "wmv", "3gp", "mpg"},
	[]string{"zip", "7z", "rar", "tar", "gz", "tgz", "bz2", "xz", "zst", "iso"},
)

// ProposedName is what to call a document, unless the source chooses otherwise. Unless names are sealed too,
// that of a sealed document says only its kind, and its number in the conversation.
func (v *View) ProposedName(d *Document) string {
	if !v.Masthead.Seals() || v.Masthead.Sealing != nil {
		return invisible.Remove(d.Name)
	}
	if name := v.nameOfFailed(d); name != "" {
		return name
	}
	const form = "document-%d" // in English, which gives away no language
	documents := 0
	highest := 0
	for _, item := range v.Items {
		if item.File.Offered {
			continue
		}
		var n int
		if _, err := fmt.Sscanf(item.Name, form, &n); err == nil {
			highest = max(highest, n)
		}
		if item.Name != "" {
			documents++
		}
	}
	return fmt.Sprintf(form, max(documents, highest)+1) + extension(d.Name)
}

// nameOfFailed returns the name of the latest sealed document that did not arrive and looks like d, if there is one.
// Under another name, d would not be known for the same document, and the newsroom could get both.
func (v *View) nameOfFailed(d *Document) (name string) {
	size, err := v.Masthead.SealedSize(d.Size)
	if err != nil {
		return ""
	}
	for _, item := range v.Items {
		switch {
		case item.Bytes != size || item.Cancelled || item.Deleted:
		case item.Tone == Bad:
			name = item.Name
		case item.Name == name: // it has been sent again
			name = ""
		}
	}
	return name
}

// extension returns the ending of a name with its dot, in lower case, or nothing if it is not a known one.
func extension(name string) string {
	name = strings.ToLower(name)
	last := path.Ext(name)
	switch {
	case !slices.Contains(extensions, strings.TrimPrefix(last, ".")):
		return ""
	case strings.HasSuffix(name, ".tar"+last):
		return ".tar" + last
	}
	return last
}
