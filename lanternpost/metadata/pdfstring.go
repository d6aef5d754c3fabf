package metadata

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"strings"
)

// pdfString decodes the string at the start of b, if there is one. If b ends first, so does the string.
func (i *inspector) pdfString(b []byte) (text string, ok bool) {
	const maxSpace = 64
	b = b[len(first(b, maxSpace))-len(bytes.TrimLeft(first(b, maxSpace), " \t\r\n")):]
	var raw []byte
	switch {
	case hasAt(b, 0, "("):
		raw = pdfLiteral(b[1:])
	case hasAt(b, 0, "<") && !hasAt(b, 0, "<<"):
		digits, _, _ := bytes.Cut(b[1:], []byte(">"))
		raw, _ = hex.AppendDecode(nil, bytes.Join(bytes.Fields(digits), nil)) // it keeps what comes before a mistake
	default:
		return "", false
	}
	i.spend(costToSearch*len(b) + costToParse*len(raw))
	if wide, isWide := bytes.CutPrefix(raw, []byte("\xfe\xff")); isWide {
		return fromUTF16(wide, binary.BigEndian), true
	}
	return string(raw), true // UTF-8, or near enough to Latin-1
}

// pdfLiteral reads up to the bracket that closes a string. Brackets within it come in pairs, or are escaped.
func pdfLiteral(b []byte) (raw []byte) {
	for open := 1; len(b) > 0; {
		c := b[0]
		size := 1
		switch c {
		case '(':
			open++
		case ')':
			open--
		case '\\':
			c, size = pdfEscape(b)
		}
		if open == 0 {
			break
		}
		raw = append(raw, c)
		b = b[size:]
	}
	return raw
}

// pdfEscape reads a backslash, and then up to three octal digits or one other character.
func pdfEscape(b []byte) (c byte, size int) {
	size = 1
	for size < min(len(b), 4) && '0' <= b[size] && b[size] <= '7' {
		c = c<<3 | (b[size] - '0')
		size++
	}
	if size > 1 || len(b) == 1 {
		return c, size
	}
	if k := strings.IndexByte("nrtbf", b[1]); k >= 0 {
		return "\n\r\t\b\f"[k], 2
	}
	return b[1], 2
}
