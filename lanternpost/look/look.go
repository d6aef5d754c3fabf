// Package look is what the source's page and the editors' desk share: one
// stylesheet, one icon, and the way they put sizes and times into words.
// Nothing in it loads a font, an image or a script from anywhere else.
package look

import (
	"embed"
	"fmt"
	"net/http"
	"time"
)

//go:embed look.css lantern.svg
var files embed.FS

// Handler serves /look.css and /lantern.svg.
func Handler() http.Handler { return http.FileServerFS(files) }

// Size puts a number of bytes into words: "640 bytes", "1.2 MB".
func Size(n int64) string {
	switch {
	case n == 1:
		return "1 byte"
	case n < 1000:
		return fmt.Sprintf("%d bytes", n)
	case n < 999_500:
		return fmt.Sprintf("%.0f kB", float64(n)/1e3)
	default:
		return fmt.Sprintf("%.1f MB", float64(n)/1e6)
	}
}

// Span puts a length of time into words, roughly: "40 seconds", "3 hours".
func Span(d time.Duration) string {
	unit, name := time.Second, "second"
	switch {
	case d >= 48*time.Hour:
		unit, name = 24*time.Hour, "day"
	case d >= 2*time.Hour:
		unit, name = time.Hour, "hour"
	case d >= time.Minute:
		unit, name = time.Minute, "minute"
	}
	n := d.Round(unit) / unit
	if n == 1 {
		return "1 " + name
	}
	return fmt.Sprintf("%d %ss", n, name)
}
