package browser

import (
	"errors"
	"syscall/js"
)

// Yield returns once the browser has had a turn to deliver its events.
func Yield() {
	back := make(chan struct{})
	resume := js.FuncOf(func(js.Value, []js.Value) any {
		close(back)
		return nil
	})
	defer resume.Release()
	js.Global().Call("setTimeout", resume, 0)
	<-back
}

// Await returns what a promise is fulfilled with. It must not be called from a callback of JavaScript's.
func Await(promise js.Value) (value js.Value, err error) {
	settled := make(chan struct{})
	fulfilled := js.FuncOf(func(_ js.Value, args []js.Value) any {
		value = args[0]
		close(settled)
		return nil
	})
	defer fulfilled.Release()
	rejected := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = errors.New(js.Global().Call("String", args[0]).String())
		close(settled)
		return nil
	})
	defer rejected.Release()
	promise.Call("then", fulfilled, rejected)
	<-settled
	return value, err
}
