// Standin does what the holder of a desk's keys can. It is apart from the recorder so that the sources' processes link no etcd.
//
//	standin serve intake.toml SCRIPT    answers each hello with the bytes that SCRIPT then has
//	standin read intake.toml BACKUP     prints all that a backup holds, as lines of JSON
package main

import (
	"context"
	"encoding/json"
	"io"
	"log"
	"net"
	"os"

	"example.org/wick/intake"
)

func main() {
	cfg, err := intake.LoadConfig(os.Args[2])
	switch {
	case err != nil:
	case os.Args[1] == "read":
		out := json.NewEncoder(os.Stdout)
		err = intake.ReadBackup(cfg, os.Args[3], func(r intake.Record) { out.Encode(r) }, func(e intake.Entry) { out.Encode(e) })
	default:
		err = serve(cfg, os.Args[3])
	}
	if err != nil {
		log.Fatal(err)
	}
}

func serve(cfg intake.Config, script string) error {
	cfg.NoArchive = true
	node, err := intake.Listen(context.Background(), cfg)
	for err == nil {
		var chat net.Conn
		chat, err = node.Accept()
		if err == nil {
			go answer(chat, script)
		}
	}
	return err
}

func answer(chat net.Conn, script string) {
	frames, err := os.ReadFile(script)
	if err == nil {
		_, err = chat.Write(frames)
	}
	if err == nil {
		_, err = io.Copy(io.Discard, chat)
	}
	log.Print("a chat has ended: ", err)
}
