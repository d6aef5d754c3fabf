// Package browser lets goroutines take turns with JavaScript.
//
// In a browser, Go has one thread, and hears nothing from its sockets, its disk or its page until
// every goroutine is waiting. So work that can go on without end must yield. Sleeping will not do:
// on a slow device the next timer may always be due already.
package browser
