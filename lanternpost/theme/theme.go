// Package theme is what the source's page and the editors' desk share: one
// stylesheet, one icon, and the way they put sizes and times into words.
// Nothing in it loads a font, an image or a script from anywhere else.
package theme

import (
	"embed"
	"time"

	"example.org/wick/lanternpost/words"
)

// Files holds look.css and lantern.svg, and page.css, which the source's page shares with the landing page.
//
//go:embed look.css lantern.svg page.css
var Files embed.FS

// Size puts a number of bytes into English: "640 bytes", "1.2 MB".
func Size(n int64) string { return words.English.Size(n) }

// Span puts a length of time into English, roughly: "40 seconds", "3 hours".
func Span(d time.Duration) string { return words.English.Span(d) }
