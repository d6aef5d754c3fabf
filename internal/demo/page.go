package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os/exec"

	"example.org/wick"
	"example.org/wick/lanternpost/source/link"
)

// hostPage does what the network's operators would, and returns the newsroom's link.
func (d *demo) hostPage(address string) (string, error) {
	newsroom, err := wick.ParseAddress(address)
	if err != nil {
		return "", err
	}
	output, err := exec.Command(program("lanternpost-page"), d.path("network.toml"), d.path("page")).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("the page could not be written (%w): %s", err, output)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(d.ctx, func() { listener.Close() })
	go http.Serve(listener, http.FileServer(http.Dir(d.path("page"))))
	return link.Make("http://"+listener.Addr().String(), newsroom)
}
