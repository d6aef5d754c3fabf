package metadata

// This file reads the office formats that are not ZIP archives, and other text with markup.

import (
	"bytes"
	"encoding/binary"
	"html"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/text/encoding/charmap"
)

// compoundMarks are the names of the two sets of properties in a file of Office 97 to 2003 ([MS-OLEPS]).
var compoundMarks = []mark{
	propertySet("\xe0\x85\x9f\xf2\xf9\x4f\x68\x10\xab\x91\x08\x00\x2b\x27\xb3\xd9", map[uint32]string{2: title, 3: title, 4: author, 5: comment, 6: comment, 8: editedBy}),
	propertySet("\x02\xd5\xcd\xd5\x9c\x2e\x1b\x10\x93\x97\x08\x00\x2b\x2c\xf9\xae", map[uint32]string{14: company, 15: company}),
}

// uint32At returns the little-endian number at an offset, or zero if b is too short.
func uint32At(b []byte, offset uint32) uint32 {
	if rest := from(b, offset); len(rest) >= 4 {
		return binary.LittleEndian.Uint32(rest)
	}
	return 0
}

func from(b []byte, offset uint32) []byte { return b[min(uint64(offset), uint64(len(b))):] }

// prefixed returns the units of a size that follow their little-endian count, as far as b goes.
func prefixed(b []byte, size int) []byte {
	return first(from(b, 4), size*int(min(uint32At(b, 0), maxField)))
}

// propertySet reads a set whose sectors are in order, as they nearly always are.
func propertySet(name string, told map[uint32]string) mark {
	const (
		nameAt        = 28 // in its stream, from whose start the set's own offset counts
		maxProperties = 64
		codePageID    = 1
		narrow        = 30 // a type of text
		wide          = 31
	)
	return mark{name, func(i *inspector, h hit) {
		set := i.read(h.file, h.start-nameAt+int64(uint32At(h.after, 0)), 4*maxField)
		var ids []uint32
		values := map[uint32][]byte{}
		for n := range min(uint32At(set, 4), maxProperties) {
			id := uint32At(set, 8+8*n)
			ids = append(ids, id)
			values[id] = from(set, uint32At(set, 12+8*n))
		}
		codePage := int(uint16(uint32At(values[codePageID], 4)))
		for _, id := range ids {
			switch kind := uint32At(values[id], 0); {
			case told[id] == "":
			case kind == narrow:
				i.found(told[id], fromCodePage(prefixed(values[id][4:], 1), codePage))
			case kind == wide:
				i.found(told[id], fromUTF16(prefixed(values[id][4:], 2), binary.LittleEndian))
			}
		}
	}}
}

var codePages = map[int]*charmap.Charmap{
	874: charmap.Windows874, 1250: charmap.Windows1250, 1251: charmap.Windows1251, 1252: charmap.Windows1252,
	1253: charmap.Windows1253, 1254: charmap.Windows1254, 1255: charmap.Windows1255, 1256: charmap.Windows1256,
	1257: charmap.Windows1257, 1258: charmap.Windows1258, 10000: charmap.Macintosh,
}

// fromCodePage leaves text of an unknown page as it is, which is right for UTF-8.
func fromCodePage(b []byte, page int) string {
	const utf16Page = 1200
	if page == utf16Page {
		return fromUTF16(b, binary.LittleEndian)
	}
	if known := codePages[page]; known != nil {
		b, _ = known.NewDecoder().Bytes(b) // which replaces what it cannot read
	}
	return string(b)
}

var markupMarks = []mark{
	rtfField("author", author), rtfField("operator", editedBy), rtfField("atnauthor", editedBy),
	rtfField("manager", company), rtfField("company", company),
	{"<meta", (*inspector).htmlMeta},
	{"<META", (*inspector).htmlMeta},
	xmlProperties("o:DocumentProperties"), xmlProperties("DocumentProperties"), xmlProperties("cp:coreProperties"), xmlProperties("office:meta"),
	{"%%For:", func(i *inspector, h hit) { // PostScript
		line, _, _ := bytes.Cut(h.after, []byte("\n"))
		i.found(author, string(line))
	}},
}

var (
	rtfCodePage = regexp.MustCompile(`\\ansicpg(\d+)`)
	// rtfEscape matches a character of Unicode with its stand-in, or a byte.
	rtfEscape = regexp.MustCompile(`\\u(-?\d{1,5}) ?(?:\\'..|[^\\])?|\\'([[:xdigit:]]{2})`)
)

func rtfField(name, what string) mark {
	return mark{`\` + name + " ", func(i *inspector, h hit) {
		value, _, _ := bytes.Cut(h.after, []byte("}"))
		if !i.spend(costToParse * len(value)) {
			return
		}
		page := 1252
		if m := i.match(rtfCodePage, i.read(h.file, 0, 128)); m != nil {
			page, _ = strconv.Atoi(string(m[1]))
		}
		i.found(what, rtfEscape.ReplaceAllStringFunc(string(value), func(escape string) string {
			m := rtfEscape.FindStringSubmatch(escape)
			if unit, err := strconv.Atoi(m[1]); err == nil {
				return string(rune(uint16(unit)))
			}
			b, _ := strconv.ParseUint(m[2], 16, 8) // the pattern admits only that
			return fromCodePage([]byte{byte(b)}, page)
		}))
	}}
}

var htmlAttribute = regexp.MustCompile(`([\w-]+)\s*=\s*(?:"([^"]*)"|'([^']*)'|([^\s"']+))`)

// htmlMeta reads a field such as "author", "DC.creator" or "article:author".
func (i *inspector) htmlMeta(h hit) {
	tag, _, _ := bytes.Cut(h.after, []byte(">"))
	if !i.spend(costToParse * len(tag)) {
		return
	}
	attributes := map[string]string{}
	for _, m := range htmlAttribute.FindAllStringSubmatch(string(tag), -1) {
		attributes[strings.ToLower(m[1])] = html.UnescapeString(m[2] + m[3] + m[4])
	}
	name := attributes["name"] + attributes["property"]
	i.field(name[strings.LastIndexAny(name, ".:")+1:], attributes["content"])
}

// xmlProperties reads the element in which an office program lists them, when it saves a web page or one XML file.
func xmlProperties(element string) mark {
	return mark{"<" + element, func(i *inspector, h hit) {
		list, _, _ := bytes.Cut(i.read(h.file, h.start, 4*maxField), []byte("</"+element))
		i.markup(list, properties)
	}}
}
