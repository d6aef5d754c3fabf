package main

import (
	"context"
	"net"
	"net/http"

	"example.org/wick"
	"example.org/wick/internal/rigs/child"
	"example.org/wick/lanternpost/source/link"
)

// hostPage does what the network's operators would, and returns the newsroom's link.
func (d *demo) hostPage(address string) (string, error) {
	newsroom, err := wick.ParseAddress(address)
	if err != nil {
		return "", err
	}
	_, err = child.Run(d, child.Beside("lanternpost-page"), d.path("network.toml"), d.path("page"))
	if err != nil {
		return "", err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(d, func() { listener.Close() })
	go http.Serve(listener, http.FileServer(http.Dir(d.path("page"))))
	return link.Make("http://"+listener.Addr().String(), newsroom)
}
