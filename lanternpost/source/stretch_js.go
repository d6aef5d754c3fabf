package source

import (
	"syscall/js"

	"example.org/wick/internal/browser"
	"example.org/wick/lanternpost"
)

// stretch has another worker do it: site/static/page.js says why.
func stretch(codename lanternpost.Codename, salt string) (secret lanternpost.Secret) {
	answer := js.Global().Get("host").Call("stretchApart", string(codename), salt)
	result, _ := browser.Await(answer) // if that worker fails, the page ends this one
	js.CopyBytesToGo(secret[:], result)
	return secret
}

// stretchSideBySide reports whether the device says that it has ample memory for two stretches at once.
func stretchSideBySide() bool {
	const ampleGiB = 4
	memory := js.Global().Get("navigator").Get("deviceMemory")
	return memory.Truthy() && memory.Float() >= ampleGiB
}
