package source

import (
	"syscall/js"

	"example.org/wick/internal/client/browser"
	"example.org/wick/lanternpost"
)

// stretch has another worker do it: site/static/page.js says why.
func stretch(codename lanternpost.Codename, salt string) (secret lanternpost.Secret) {
	answer := js.Global().Get("host").Call("stretchApart", string(codename), salt)
	result, _ := browser.Await(answer) // if that worker fails, the page ends this one
	js.CopyBytesToGo(secret[:], result)
	return secret
}
