//go:build !js

package browser

// Yield does nothing outside a browser.
func Yield() {}
