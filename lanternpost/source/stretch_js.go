package source

import (
	"syscall/js"

	"example.org/wick/internal/promise"
	"example.org/wick/lanternpost"
)

// stretch has another worker do it: site/static/worker.js says why.
func stretch(codename lanternpost.Codename, salt string) (secret lanternpost.Secret) {
	result, err := promise.Await(js.Global().Get("host").Call("stretchApart", string(codename), salt))
	if err != nil {
		panic(err) // out of memory, which ends the program too
	}
	js.CopyBytesToGo(secret[:], result)
	return secret
}

// stretchSideBySide reports whether the device says that it has ample memory for two stretches at once.
func stretchSideBySide() bool {
	const ampleGiB = 4
	memory := js.Global().Get("navigator").Get("deviceMemory")
	return memory.Truthy() && memory.Float() >= ampleGiB
}
