package main

import (
	"fmt"

	"example.org/wick"
	"example.org/wick/internal/base/durable"
	"example.org/wick/lanternpost/landing"
	"example.org/wick/lanternpost/source/link"
)

type linkCmd struct {
	Page    string       `arg:"" help:"Where the network's operators host the source's page, such as https://tips.example.net/. It must not be a site of the newsroom's."`
	Address wick.Address `arg:"" help:"The newsroom's address."`

	QR       string `name:"qr" placeholder:"FILE" help:"Write the link as a QR code, in a new PNG file."`
	Site     string `placeholder:"FOLDER" help:"Write a landing page for the newsroom's own site, in a new folder."`
	Masthead string `placeholder:"FILE" help:"The masthead's TOML file, for the landing page's name and words."`
	Program  string `placeholder:"URL" help:"Where the landing page says that the program can be downloaded."`
}

func (c linkCmd) Run() error {
	address, err := link.Make(c.Page, c.Address)
	if err != nil {
		return err
	}
	if c.QR != "" {
		picture, err := landing.QRCode(address)
		if err != nil {
			return err
		}
		if err := durable.Create(c.QR, picture, 0o644); err != nil {
			return err
		}
	}
	if c.Site != "" {
		if err := c.writeSite(address); err != nil {
			return err
		}
	}
	fmt.Println(address)
	return nil
}

func (c linkCmd) writeSite(address string) error {
	site := landing.Site{Link: address, Program: c.Program}
	if c.Masthead != "" {
		masthead, err := loadMasthead(c.Masthead)
		if err != nil {
			return fmt.Errorf("%s: %w", c.Masthead, err)
		}
		site.Masthead = masthead.unsealed()
	}
	return site.Write(c.Site)
}
